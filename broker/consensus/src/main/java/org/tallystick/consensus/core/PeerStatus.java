package org.tallystick.consensus.core;

/** What the core is told of its peers' heartbeats. Unlike the {@link Vetoes}, these answers bear on safety, and must not overstate. */
public interface PeerStatus {
    /** True if this replica holds all that the rest of a quorum had when it got in touch with them. */
    boolean isCurrent();

    /** True if the member is in the start with this nonce, and says that it may not vote. */
    boolean isRejoining(int member, long boot);

    /** True if the member has sent a survey since this start, and says that it remembers its votes. */
    boolean remembersItsVotes(int member);

    /** True if this replica has certified all that the member has announced in the partition, since its last silence or restart. */
    boolean holdsAllOf(int member, Partition partition);

    /** How much of the governance log the member has said, since its last silence or restart, that it has on its disk. */
    long governanceHeight(int member);
}
