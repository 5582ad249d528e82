/** Where slices spend their time. It only watches: nothing that a node does depends on it. See docs/guides/operations.md. */
package org.tallystick.node.stages;
