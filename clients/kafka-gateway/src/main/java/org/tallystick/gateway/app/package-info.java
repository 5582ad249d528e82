/** One app's access to the exchange, and the rules about its topics that all kinds of request share. */
package org.tallystick.gateway.app;
