/** Unmodified Kafka clients, through a gateway process, against seven real nodes. */
package org.tallystick.acceptance.kafka;
