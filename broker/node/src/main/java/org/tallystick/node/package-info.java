/**
 * The broker process. {@link org.tallystick.node.Node} assembles it from the deterministic parts and gives each its
 * threads; {@link org.tallystick.node.NodeMain} runs it from a {@link org.tallystick.node.NodeConfig}.
 */
package org.tallystick.node;
