/**
 * The broker process. {@link org.tallystick.node.Node} runs a {@link org.tallystick.node.assembly.NodeAssembly} on this
 * machine, and {@link org.tallystick.node.NodeMain} starts it from a {@link org.tallystick.node.NodeConfig}.
 */
package org.tallystick.node;
