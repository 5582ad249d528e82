/** Reads the governance log, to find topics and to check refusals. */
package org.tallystick.client.engine.metadata;
