/** The messages between a client and a node. docs/reference/client-protocol.md describes the conversation. */
package org.tallystick.ledger.wire;
