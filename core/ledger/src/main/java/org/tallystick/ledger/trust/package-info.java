/** How somebody who has only the founding roster comes to trust the keys and the topics of today. */
package org.tallystick.ledger.trust;
