/** What a running node tells its operator's monitoring: metrics, health and readiness. */
package org.tallystick.node.monitor;
