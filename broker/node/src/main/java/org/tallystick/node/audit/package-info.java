/** Checks a stopped node's data folder against the roster. */
package org.tallystick.node.audit;
