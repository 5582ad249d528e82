/**
 * What the journal adds up to: each partition's votes, head and sequence table, and where its newest batches lie. It is
 * in memory, and is saved to a state file each time that the journal is emptied into the archive.
 */
package org.tallystick.storage.state;
