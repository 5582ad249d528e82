package org.tallystick.storage.state;

import org.tallystick.ledger.log.Retention;

/** @param totalBytes the size of all the partition's batches of records so far, trimmed or not */
public record LogSize(long height, long totalBytes, Retention retention) {}
