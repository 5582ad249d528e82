/** What nodes send each other. docs/reference/formats.md gives the byte formats. */
package org.tallystick.consensus.message;
