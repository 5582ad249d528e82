/** The governance log's commands, and the topics that they add up to. */
package org.tallystick.ledger.governance;
