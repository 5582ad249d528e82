/** Keeps evidence against members in the data folder, and counts it for the metrics. */
package org.tallystick.node.evidence;
