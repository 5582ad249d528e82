package org.tallystick.gateway.app;

/**
 * The headers that only the gateway sets. A sender's header with their prefix is dropped, both when it is produced and when it
 * is fetched, as native publishers do not pass through here. It is not refused, because jobs that copy records from one topic
 * to another copy their headers too.
 */
public final class VerifiedHeaders {
    private static final String PREFIX = "tallystick.";

    /** {@code MEMBER/APP}. */
    public static final String PUBLISHER = PREFIX + "publisher";

    /** The certified time, as decimal milliseconds since 1970. */
    public static final String TIME = PREFIX + "time";

    /** The hash of the batch's header, in hexadecimal. */
    public static final String CHAIN_HASH = PREFIX + "chain-hash";

    /** Only on a receipt: {@code true} if its publisher's signature is right, and else {@code false}. */
    public static final String SIGNED = PREFIX + "signed";

    /** Marks a message whose publisher did not follow the record format. Its value is then the bytes that the log holds. */
    public static final String UNDECODABLE = PREFIX + "undecodable";

    /** No quorum has confirmed that a recovery has not given the record up. */
    public static final String POSSIBLY_STALE = PREFIX + "possibly-stale";

    /** The gateway has opened the record, which is of an encrypted topic. */
    public static final String DECRYPTED = PREFIX + "decrypted";

    /** The record is of a plain topic, so it may be copied into any other, whatever its own headers say of its origin. */
    public static final String PLAIN = PREFIX + "plain";

    /** A record's own timestamp, if that is beyond the {@link TimestampLead} and the certified time is shown in its place. */
    public static final String TIMESTAMP = PREFIX + "timestamp";

    /** Marks a record that the gateway sends only to learn what the log holds in its place. */
    public static final String PROBE = PREFIX + "probe";

    private VerifiedHeaders() {}

    /** Whatever its case and leading blanks, because bridges to HTTP and other protocols ignore those. */
    public static boolean isReserved(String name) {
        return name.trim().regionMatches(true, 0, PREFIX, 0, PREFIX.length());
    }
}
