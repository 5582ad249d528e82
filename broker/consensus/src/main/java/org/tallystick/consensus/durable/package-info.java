/** What a replica must remember, and the rule that it is on the disk before anyone hears of it. */
package org.tallystick.consensus.durable;
