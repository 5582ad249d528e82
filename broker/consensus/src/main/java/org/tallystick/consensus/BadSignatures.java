package org.tallystick.consensus;

import java.util.Arrays;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.message.BadSignature;

/**
 * Recovers from an app that puts a bad signature under tags that only some replicas accept. Those that cannot accept the
 * slice tell all. Those that did then hold proof against the app, and stop taking its member's apps on a tag's word.
 */
final class BadSignatures {
    /** One doubt is enough to set an honest sender right, so more are sent only in case it was lost. */
    private static final long REPEAT_MICROS = 100_000;

    private final Context context;
    private final Partitions partitions;
    private final Requests requests;
    private final ViewChanges viewChanges;
    /** By the peer that sent the slice, and the member whose app it names. */
    private final long[][] sentAt;

    BadSignatures(Context context, Partitions partitions, Requests requests, ViewChanges viewChanges) {
        this.context = context;
        this.partitions = partitions;
        this.requests = requests;
        this.viewChanges = viewChanges;
        sentAt = new long[context.seat.size()][context.seat.size()];
        for (long[] byIssuer : sentAt) {
            Arrays.fill(byIssuer, Context.NEVER);
        }
    }

    void raise(InspectedMessage inspectedMessage) {
        for (BadSignature badSignature : inspectedMessage.doubts()) {
            long[] byIssuer = sentAt[inspectedMessage.sender()];
            if (context.since(byIssuer[badSignature.issuer()]) >= REPEAT_MICROS) {
                byIssuer[badSignature.issuer()] = context.now;
                context.effects.broadcast(badSignature);
            }
        }
    }

    /**
     * Any of that member's unchecked slices may be as bad, and a batch that holds one may never find a quorum. A leader
     * cannot take a proposal back within its view, so it asks for a fresh one, and proposes the rest again there.
     */
    void onProofOfMalice(BadSignature badSignature) {
        context.effects.note(
                "The app " + badSignature.header().publisher().app().name() + " of "
                        + context.epochs.roster().memberName(badSignature.issuer())
                        + " put a good tag on a bad signature, which only its own keys can do. No other app's messages are"
                        + " harmed. This node checks the signatures of all that member's apps for an hour. Tell its operator.");
        for (Partition partition : partitions.all()) {
            boolean hadSlices = requests.dropUnsigned(partition, badSignature.issuer());
            if (hadSlices && partition.mayPropose && partition.chain.lastBacked() != null) {
                partition.mayPropose = false;
                viewChanges.renewAtOnce(partition);
            }
        }
    }
}
