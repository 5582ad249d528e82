package org.tallystick.storage.index;

import org.tallystick.ledger.codec.ByteWriter;

/** The kinds of entry in the index. A key is the table's letter and then big-endian numbers. */
enum Table {
    /** The last frame covered, and what belongs to no partition. */
    MANIFEST('M'),
    /** By partition: its view, head, votes, lock and held batches. */
    PARTITIONS('P'),
    /** By number: a publisher's ID. */
    PUBLISHERS('N'),
    /** By partition and page: where its publishers stand. */
    SEQUENCE_TABLES('T'),
    /** By partition, publisher's number and first sequence number: the heights of a run of its slices. */
    SLICES('S'),
    /** By partition and first height: where a run of batches lies. */
    BATCHES('B'),
    /** By partition and first offset: that run's first height. */
    OFFSETS('O'),
    /** By height: a second copy of a governance batch, without which the node could not start. */
    GOVERNANCE('G');

    private final char letter;

    Table(char letter) {
        this.letter = letter;
    }

    ByteWriter key() {
        return new ByteWriter(17).u8(letter);
    }

    ByteWriter key(int number) {
        return key().u32(number);
    }
}
