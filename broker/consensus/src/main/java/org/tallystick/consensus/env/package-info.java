/** What the node gives a replica: the time, its settings, and a way to have things done. */
package org.tallystick.consensus.env;
