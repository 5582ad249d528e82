/** Shows the operator the members' shares, and the progress of a rebuild. */
package org.tallystick.node.upkeep;
