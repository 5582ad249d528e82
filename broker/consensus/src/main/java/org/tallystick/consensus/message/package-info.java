/** What nodes send each other. docs/protocol.md gives the byte formats. */
package org.tallystick.consensus.message;
