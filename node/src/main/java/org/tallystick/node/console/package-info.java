/** The node's side of the read-only web console. The page's sources are in {@code console/}; see docs/console.md. */
package org.tallystick.node.console;
