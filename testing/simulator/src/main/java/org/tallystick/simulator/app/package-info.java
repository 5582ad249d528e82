/** Applications that use the real client engine, and report all that it tells them to the checks. */
package org.tallystick.simulator.app;
