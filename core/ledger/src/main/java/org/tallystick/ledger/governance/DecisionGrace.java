package org.tallystick.ledger.governance;

/**
 * How long a voter that has a decision still allows for a leader that lacks it. A lying leader can use that time too, so a client says
 * that a right has ended only once it has passed.
 */
public final class DecisionGrace {
    /** Until then the slices of a revoked or removed publisher may be prepared. */
    public static final long PUBLISHING_MICROS = 3_000_000;

    /** Until then a batch may name an earlier governance height, so that a node which lacks the decision shows it to a former reader. */
    public static final long READING_MICROS = 10_000_000;

    private DecisionGrace() {}

    /** For one of the changes that were enacted at that height. It is 0 if that ends no right. */
    public static long microsAfter(Change change, long height, Catalog catalog) {
        if (change instanceof SetAccess access && removesAnApp(access, height, catalog)) {
            return access.right() == Right.READ ? READING_MICROS : PUBLISHING_MICROS;
        } else if (change instanceof SetGuestRight grant && !grant.isGranted()) {
            return grant.right() == Right.READ ? READING_MICROS : PUBLISHING_MICROS;
        } else if (change instanceof Revoke || (change instanceof AllowGuests guests && !guests.areAllowed())) {
            return READING_MICROS;
        }
        return change instanceof RetirePublishers ? PUBLISHING_MICROS : 0;
    }

    private static boolean removesAnApp(SetAccess change, long height, Catalog catalog) {
        return catalog.everCreated(change.topic())
                .flatMap(topic -> catalog.historyOf(topic.firstPartition()))
                .map(history -> history.at(height - 1).access())
                .map(before -> change.right() == Right.READ ? before.readers() : before.publishers())
                .filter(before -> before.isWithin(change.apps()))
                .isEmpty();
    }
}
