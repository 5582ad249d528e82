package org.tallystick.storage.journal;

/** The first byte of each kind of record. docs/reference/storage.md has their layouts. */
final class RecordType {
    static final int HELD = 1;
    static final int ADOPTED = 3;
    static final int PREPARED = 4;
    static final int COMMITTED = 5;
    static final int VIEW = 6;
    static final int COUNTER = 7;
    static final int WITNESSED = 8;
    static final int AMNESIA = 9;
    static final int SKIPPED = 10;
    static final int PREPARED_LAST_HELD = 11;
    static final int RELEASED = 13;
    static final int LEAVES = 14;
    static final int BACKED = 15;
    static final int ATTESTED = 16;
    static final int PROVEN = 17;
    static final int RECOVERY_STATUS = 20;
    static final int STARTS = 21;
    static final int WITNESSED_UNCHECKED = 25;
    static final int RESUMED = 30;

    // Only format 11 wrote these two.
    static final int PROVEN_WITH_LEAVES = 2;
    static final int COMMITTED_LAST_LOCKED = 12;

    private RecordType() {}
}
