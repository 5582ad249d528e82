/** The aids that keep kafkajs from doubling records, since it stamps, numbers and places a retry anew. */
package org.tallystick.gateway.kafkajs;
