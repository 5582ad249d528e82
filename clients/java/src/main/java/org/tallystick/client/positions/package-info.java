/**
 * How readers and Kafka's groups keep their positions and leases: what is stored, the rules for it, and the work of reading and writing it.
 * It reaches the exchange only through {@link org.tallystick.client.positions.PositionsClient}. None of it is for applications.
 */
package org.tallystick.client.positions;
