/**
 * All of the client's decisions. There is no thread, clock, socket or unseeded randomness here, so a simulator can run it.
 * Start at {@link org.tallystick.client.engine.ClientEngine}.
 */
package org.tallystick.client.engine;
