/** A Kafka broker on one side and the verifying client on the other. See docs/gateway.md. */
package org.tallystick.gateway;
