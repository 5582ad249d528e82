/** Consumer groups. Who is in one is known in memory, and what it has committed in the exchange. */
package org.tallystick.gateway.groups;
