/** A Kafka broker on one side and the verifying client on the other. See docs/guides/gateway.md. */
package org.tallystick.gateway;
