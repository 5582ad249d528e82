package org.tallystick.consensus;

import java.util.Arrays;
import org.tallystick.consensus.inspect.Inspected;
import org.tallystick.consensus.message.Doubt;

/**
 * Recovers from an app that puts a bad signature under tags that only some replicas accept. Those that cannot accept the
 * slice tell all. Those that did then hold proof against the app, and stop taking its member's apps on a tag's word.
 */
final class Doubts {
    /** One doubt is enough to set an honest sender right, so more are sent only in case it was lost. */
    private static final long REPEAT_MICROS = 100_000;

    private final Context context;
    private final Partitions partitions;
    private final Requests requests;
    private final ViewChanges viewChanges;
    /** By the peer that sent the slice, and the member whose app it names. */
    private final long[][] sentAt;

    Doubts(Context context, Partitions partitions, Requests requests, ViewChanges viewChanges) {
        this.context = context;
        this.partitions = partitions;
        this.requests = requests;
        this.viewChanges = viewChanges;
        sentAt = new long[context.seat.size()][context.seat.size()];
        for (long[] byIssuer : sentAt) {
            Arrays.fill(byIssuer, Context.NEVER);
        }
    }

    void raise(Inspected inspected) {
        for (Doubt doubt : inspected.doubts()) {
            long[] byIssuer = sentAt[inspected.sender()];
            if (context.since(byIssuer[doubt.issuer()]) >= REPEAT_MICROS) {
                byIssuer[doubt.issuer()] = context.now;
                context.effects.broadcast(doubt);
            }
        }
    }

    /**
     * Any of that member's unchecked slices may be as bad, and a batch that holds one may never find a quorum. A leader
     * cannot take a proposal back within its view, so it asks for a fresh one, and proposes the rest again there.
     */
    void onProofOfMalice(Doubt doubt) {
        context.effects.note("The app " + doubt.header().publisher().app().name() + " of "
                + context.epochs.roster().memberName(doubt.issuer())
                + " put a good tag on a bad signature, which only its own keys can do. No other app's messages are"
                + " harmed. This node checks the signatures of all that member's apps for an hour. Tell its operator.");
        for (Partition partition : partitions.all()) {
            boolean hadSlices = requests.dropUnsigned(partition, doubt.issuer());
            if (hadSlices && partition.mayPropose && partition.chain.lastBacked() != null) {
                partition.mayPropose = false;
                viewChanges.renewAtOnce(partition);
            }
        }
    }
}
