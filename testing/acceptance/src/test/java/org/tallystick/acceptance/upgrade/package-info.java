/** What earlier releases stored, opened by the present one. */
package org.tallystick.acceptance.upgrade;
