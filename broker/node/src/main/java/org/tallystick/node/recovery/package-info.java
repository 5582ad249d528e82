/** The files of a recovery beyond f, and its steps on a real data folder. docs/guides/recovery.md is the guide. */
package org.tallystick.node.recovery;
