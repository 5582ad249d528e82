/** Kafka's fetch and offset requests, answered with verified messages only. */
package org.tallystick.gateway.fetch;
