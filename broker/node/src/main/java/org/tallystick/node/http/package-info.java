/** A small read-only HTTP server for the node's own operator. */
package org.tallystick.node.http;
