/** The governance log's commands and motions, and the topics, rights and limits that they add up to. */
package org.tallystick.ledger.governance;
