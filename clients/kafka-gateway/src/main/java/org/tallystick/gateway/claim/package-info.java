/** Which gateway serves an app, and what it leaves for the next one. Both are kept in one register of the exchange. */
package org.tallystick.gateway.claim;
