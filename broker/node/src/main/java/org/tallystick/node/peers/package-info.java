/** The links between the nodes of a group: one connection for each sender, receiver and lane. */
package org.tallystick.node.peers;
