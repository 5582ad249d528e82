/**
 * What readers and Kafka's groups store of their positions and leases, and the rules for reading and changing that. Nothing here does I/O or
 * calls the client, and none of it is for applications.
 */
package org.tallystick.client.positions;
