package org.tallystick.ledger.log;

import org.tallystick.ledger.crypto.Digest;

/** What a log's sums need to know of a batch of records. A store has this much without reading or hashing the records. */
public interface BatchOutline {
    int partition();

    Digest hash();

    int level();

    int epoch();

    long timeMillis();

    /** The exact length of its byte form. */
    int sizeBytes();

    int sliceCount();

    RowKey rowKeyOf(int slice);

    long firstSequenceOf(int slice);

    int sizeBytesOf(int slice);
}
