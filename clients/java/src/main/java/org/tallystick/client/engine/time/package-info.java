/** The engine's timers, on a clock that its caller advances. */
package org.tallystick.client.engine.time;
