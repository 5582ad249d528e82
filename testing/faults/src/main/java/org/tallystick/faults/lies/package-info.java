/** What a lying member says in place of the truth. Liars hold their real keys, and pool them. */
package org.tallystick.faults.lies;
