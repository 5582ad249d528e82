/** Decides what a subscriber fetches, and from whom. {@code verify.Cursor} decides what it accepts. */
package org.tallystick.client.engine.subscribe;
