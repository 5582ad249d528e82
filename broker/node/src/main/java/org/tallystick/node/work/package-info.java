/** The threads that drive the replica and the disk, the queues that feed them, and what they report. */
package org.tallystick.node.work;
