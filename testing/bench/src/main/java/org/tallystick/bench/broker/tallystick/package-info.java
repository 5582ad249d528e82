/** Tallystick as a target: real node processes, and clients made with the public library only. */
package org.tallystick.bench.broker.tallystick;
