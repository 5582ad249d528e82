/** The real node, with the lies and the bad luck wired in between it and its network and disk. */
package org.tallystick.faults.node;
