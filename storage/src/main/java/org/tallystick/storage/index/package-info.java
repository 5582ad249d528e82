/**
 * What the journal adds up to: each partition's state, and where its certified batches lie. Recent changes are in
 * memory, and each checkpoint moves them to the key-value store. All of it can be rebuilt from the journal.
 */
package org.tallystick.storage.index;
