package org.tallystick.ledger.governance;

import java.util.Locale;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** The agreed limits, with their values at the founding, which {@link FoundingLimits} lowers to fit the disks. Each holds for every member, unless it has been given one of its own. */
public enum Limit {
    /** How many topics a member may own. */
    TOPICS(5_000),
    /** How many of them may have a name outside its namespace. */
    COMMON_TOPICS(5_000),
    /** How many partitions they may have, deleted ones included, for each of the exchange's first 40 groups. Two members at this limit leave half of all the room. */
    PARTITIONS(12_500),
    /**
     * The longest retention that a member may choose alone, in milliseconds.
     *
     * <p>It is off at the founding, since {@link #RETAINED_BYTES} is what bounds the disks. A quorum sets it if no
     * member is to keep messages beyond some age on its own say. The gain was not measured.
     * journal/shares-that-come-back.md says why a rate and a longest retention do not bound the disks well.
     */
    RETENTION(Retention.UNLIMITED),
    /** How many bytes a second all of a member's apps together may publish in one group. */
    MEMBER_RATE(1024L * Limits.MIB),
    /** The same for one app. */
    APP_RATE(1024L * Limits.MIB),
    /** How much of what a member's apps have published one group may hold. Beyond that they wait until some of it is trimmed. */
    RETAINED_BYTES(Retention.UNLIMITED),
    /** How much a member's apps may add to the governance log in a year: see {@link GovernanceShares}. */
    GOVERNANCE_BYTES(2L * Limits.MIB);

    private final long atFounding;

    Limit(long atFounding) {
        this.atFounding = atFounding;
    }

    public long atFounding() {
        return atFounding;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public boolean isRate() {
        return this == MEMBER_RATE || this == APP_RATE;
    }

    public boolean isSize() {
        return this == RETAINED_BYTES || this == GOVERNANCE_BYTES;
    }

    public String describe(long value) {
        return this == RETENTION
                ? Amounts.millis(value)
                : isRate() ? Amounts.bytes(value) + "/s" : isSize() ? Amounts.bytes(value) : Long.toString(value);
    }
}
