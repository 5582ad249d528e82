/** The real node's threads, the queues that feed the replica's, and what they report. */
package org.tallystick.node.work;
