/** What each Kafka client does, and how it is recognised. The rules elsewhere ask for a habit, and never for a client. */
package org.tallystick.gateway.habits;
