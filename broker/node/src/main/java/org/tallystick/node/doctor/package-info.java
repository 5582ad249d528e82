/** Examines a node's files, machine and network, and says what to do about each finding. */
package org.tallystick.node.doctor;
