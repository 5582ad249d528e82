/** Kafka's produce requests as publishes, exactly once for idempotent producers. */
package org.tallystick.gateway.produce;
