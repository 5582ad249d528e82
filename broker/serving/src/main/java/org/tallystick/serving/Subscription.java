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
    /** Its place in its feed's list, so that it can leave a long one at once. */
    int indexInFeed;

    Subscription(Subscriptions owner, long id, int partition, long height) {
        this.owner = owner;
        this.id = id;
        this.partition = partition;
        this.height = height;
    }
}
