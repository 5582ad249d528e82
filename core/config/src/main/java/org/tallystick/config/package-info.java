/** The files that people handle: the roster and what it is made from, key files and client profiles. All are JSON. */
package org.tallystick.config;
