package org.tallystick.storage.state;

import org.tallystick.ledger.log.Retention;

/**
 * @param totalBytes the size of all the partition's batches of records so far, trimmed or not
 * @param epoch that of its last batch
 */
public record LogSize(long height, long totalBytes, int epoch, Retention retention) {}
