/** The faults, and the switches by which a test turns them on in a node's process. */
package org.tallystick.faults.control;
