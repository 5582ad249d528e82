/** How log lines look, and how many of them get out. logback.xml names these classes. */
package org.tallystick.node.logs;
