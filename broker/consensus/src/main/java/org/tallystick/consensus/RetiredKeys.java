package org.tallystick.consensus;

/** Lets go of all that the replica holds on the word of a key, once it learns that the key is retired. */
final class RetiredKeys {
    private final Context context;
    private final Partitions partitions;
    private final Rounds rounds;
    private final Requests requests;
    private final ViewChanges viewChanges;
    private int followedUp;

    RetiredKeys(Context context, Partitions partitions, Rounds rounds, Requests requests, ViewChanges viewChanges) {
        this.context = context;
        this.partitions = partitions;
        this.rounds = rounds;
        this.requests = requests;
        this.viewChanges = viewChanges;
        followedUp = context.seat.roster().epoch();
    }

    /** Must run between learning of an epoch and seeing any batch of it, or a retired key's vote could enter its certificate. */
    void followUp() {
        int epoch = context.epochs.roster().epoch();
        if (epoch == followedUp) {
            return;
        }
        for (int member = 0; member < context.seat.size(); member++) {
            if (context.epochs.isRekeyedAfter(followedUp, member)) {
                forgetNode(member);
            }
        }
        followedUp = epoch;
        partitions.all().forEach(this::dropVoidSlices);
    }

    private void forgetNode(int member) {
        rounds.forgetVotesOf(member);
        partitions.all().forEach(partition -> partition.forgetViewVotesOf(member));
    }

    /** Followers will refuse a batch that holds one, so its leader goes on in a fresh view. */
    private void dropVoidSlices(Partition partition) {
        if (requests.dropVoid(partition) && partition.mayPropose && partition.chain.lastBacked() != null) {
            partition.mayPropose = false;
            viewChanges.renewAtOnce(partition);
        }
    }

    /** How many partitions have no certified checkpoint yet from after the last change of this group's keys. */
    int awaitingRekeyCheckpoint() {
        long sealHeight = context.epochs.rekeyHeight();
        if (sealHeight == 0) {
            return 0;
        }
        // Until it has that much of the governance log, there may be partitions that it does not know.
        int unknown = partitions.governanceHeight() < sealHeight ? 1 : 0;
        return unknown
                + (int) partitions.all().stream()
                        .filter(partition -> !partition.hasRekeyCheckpoint())
                        .count();
    }
}
