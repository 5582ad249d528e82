/** What nodes send each other. docs/reference/protocol.md gives the byte formats. */
package org.tallystick.consensus.message;
