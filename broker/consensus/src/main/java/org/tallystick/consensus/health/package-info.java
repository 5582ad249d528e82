/** Judges this node, its peers and the leaders, and decides when to ask for another view. Only progress depends on it. */
package org.tallystick.consensus.health;
