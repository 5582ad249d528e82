/** The client library's threads, buffers and closing, against real node processes. */
package org.tallystick.acceptance.client;
