/** A producer's batch: its records as they came, and what became of them. */
package org.tallystick.gateway.batch;
