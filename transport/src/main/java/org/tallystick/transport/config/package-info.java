/** The files that people handle: the roster, key files and client profiles. All are JSON. */
package org.tallystick.transport.config;
