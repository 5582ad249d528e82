/** What the audits of an export, a data folder and the live members have in common. */
package org.tallystick.ledger.audit;
