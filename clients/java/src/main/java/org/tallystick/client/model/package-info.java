/** The values that an application hands to the client and gets back, and their byte formats. Nothing here does I/O. */
package org.tallystick.client.model;
