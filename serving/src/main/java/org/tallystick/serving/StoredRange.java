package org.tallystick.serving;

/**
 * A range read from the disk.
 *
 * @param isFull a limit ended it, not the end of the log, so reading it again later would give the same
 */
record StoredRange(Delivery delivery, boolean isFull) {
    static StoredRange read(LogReader log, int partition, long afterHeight, int softLimitBytes) {
        long storedHeight = log.height(partition);
        Delivery delivery = Delivery.of(log.rangeAfter(partition, afterHeight, softLimitBytes));
        // Encoded here, on the reader, to spare the shard's thread.
        delivery.reply().bytes();
        return new StoredRange(delivery, delivery.lastHeight() < storedHeight);
    }
}
