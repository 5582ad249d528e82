/** Looking after the node's copy of the log: room on the disk, the scrub, repairs, and the progress of a rebuild. */
package org.tallystick.node.upkeep;
