package org.tallystick.serving;

/** One connection's place in one partition. */
final class Subscription {
    final Subscriptions owner;
    final long id;
    final int partition;
    /** The last height delivered. Every delivery starts right above it, which rules out gaps and repeats. */
    long height;
    /** It is in its owner's queue, or a read for it is under way. */
    boolean isCatchingUp;

    /** It has been close enough to the head to cross over to announcements. */
    boolean hasComeNear;

    boolean isEnded;
    /** Its place among its partition's subscribers, so that removing it needs no search. */
    int indexInPartition;

    Subscription(Subscriptions owner, long id, int partition, long height) {
        this.owner = owner;
        this.id = id;
        this.partition = partition;
        this.height = height;
    }
}
