/** Reads whole logs from chosen members, with every check, to export them or to compare the members with one another. */
package org.tallystick.client.audit;
