/**
 * The chain of batches that a replica holds in each partition, and what the logs say about publishers: their sequence numbers, their
 * rights and the bytes that they take up. It knows nothing of votes or views. The core keeps it up to date, and asks it whether a batch's slices may be logged.
 */
package org.tallystick.consensus.rules;
