/** The part of a run that stays with the nodes: it starts them, applies the faults on time, and measures them. */
package org.tallystick.bench.host;
