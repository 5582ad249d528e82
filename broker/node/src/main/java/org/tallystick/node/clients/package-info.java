/** Clients' connections. Each network loop is also one shard of serving, so a request never changes thread. */
package org.tallystick.node.clients;
