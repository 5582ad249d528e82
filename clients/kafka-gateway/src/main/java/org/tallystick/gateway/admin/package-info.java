/** What Kafka clients ask about topics and the cluster. */
package org.tallystick.gateway.admin;
