/**
 * All of the client's decisions. There is no thread, clock, socket or unseeded randomness here, so a simulator can run it.
 * Start at {@link org.tallystick.client.engine.ClientEngine}, which puts the parts together. Each part uses only those
 * above it in this list, and the last two do not use each other.
 *
 * <ul>
 *   <li>{@code verify} decides what is true, and {@code time} runs the timers. Neither uses the other.
 *   <li>{@code route} chooses a member and talks to it.
 *   <li>{@code metadata} reads the governance log and finds topics.
 *   <li>{@code publish} decides when to send, and {@code subscribe} what to fetch.
 * </ul>
 */
package org.tallystick.client.engine;
