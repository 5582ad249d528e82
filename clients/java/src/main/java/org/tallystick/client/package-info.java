/**
 * The thread-safe library that applications use. Start at {@link org.tallystick.client.TallyClient}. It only moves calls
 * and bytes to and from the engine, which makes every decision.
 */
package org.tallystick.client;
