/** Makes the start cache, with which the launchers start a node, a gateway or a command in a fraction of the time. */
package org.tallystick.cli.cache;
