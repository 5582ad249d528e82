/** Real nodes and client engines on simulated machines, where all work takes time and waits in the node's own queues. */
package org.tallystick.stories.rig;
