/** The node's side of the read-only web console. The page's sources are in {@code clients/console/}; see docs/guides/console.md. */
package org.tallystick.node.console;
