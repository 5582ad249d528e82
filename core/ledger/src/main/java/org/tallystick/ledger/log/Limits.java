package org.tallystick.ledger.log;

/** The sizes that every member must agree on. Anything larger is malformed. */
public final class Limits {
    public static final int KIB = 1024;
    public static final int MIB = 1024 * KIB;

    /** A 1 MiB value, with room for its key and headers. */
    public static final int MAX_RECORD_BYTES = MIB + 64 * KIB;
    /** A slice's records, each with its 4-byte length. */
    public static final int MAX_SLICE_BODY_BYTES = MAX_RECORD_BYTES + 4;

    public static final int MAX_SLICE_RECORDS = 4096;
    public static final int MAX_BATCH_SLICES = 4096;
    public static final int MAX_BATCH_BYTES = 2 * MIB;
    public static final int MAX_BUNDLE_LEAVES = 1024;

    /** What a replica holds of uncertified batches on one member's word. A leader's window is derived from it. */
    public static final long MAX_UNCERTIFIED_BYTES = 64L * MIB;

    /** The most publisher IDs that a quorum can let one member's apps have in a partition. */
    public static final int MAX_ROWS_PER_MEMBER = 8192;

    /** Enough for the largest roster. A rebuilding replica gets the whole table in one message. */
    public static final int MAX_ROWS_PER_PARTITION = 32 * MAX_ROWS_PER_MEMBER;

    /** How far ahead an ID's expiry should lie, so that time gives its row back soon. Only batches of level 1 are held to it. */
    public static final long MAX_PUBLISHER_ID_LIFE_MILLIS = 60 * 60 * 1000;

    /** The longest run of batches that may depend on one certificate. */
    public static final int MAX_RANGE_BATCHES = 256;

    public static final int MAX_RANGE_BYTES = 16 * MIB;

    /** The largest message a node sends: a full range and its proof, after a full table of publishers. */
    public static final int MAX_FRAME_BYTES = 2 * MAX_RANGE_BYTES;

    private Limits() {}
}
