/** The history file: what clients sent and got back, and when faults were in force. */
package org.tallystick.checker.history;
