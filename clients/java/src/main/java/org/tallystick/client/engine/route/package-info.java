/** Chooses the member to talk to in each group, and leaves one that is down, slow or lying. */
package org.tallystick.client.engine.route;
