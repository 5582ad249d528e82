/** Who the members, their nodes and their apps are. */
package org.tallystick.ledger.roster;
