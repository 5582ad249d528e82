/** The bytes and names of cold history's objects. */
package org.tallystick.cold.segment;
