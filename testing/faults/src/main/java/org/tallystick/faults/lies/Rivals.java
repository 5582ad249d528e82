package org.tallystick.faults.lies;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.BundleId;

/**
 * Makes the second story about a proposal: a valid rival of each of its batches. A rival follows from the proposal alone, so
 * accomplices arrive at the same one without a word between them.
 */
final class Rivals {
    private static final int REMEMBERED = 8192;

    /** @param timeMillis the date of the true proposal's first batch */
    record Story(BundleId rival, long timeMillis) {}

    private final Knowledge known;
    private final Forger forger;
    private final Map<Digest, ChainHead> headsByTrueHash = LieFamily.recent(REMEMBERED);
    private final Map<BundleId, Story> stories = LieFamily.recent(REMEMBERED);

    Rivals(Knowledge known, Forger forger) {
        this.known = known;
        this.forger = forger;
    }

    static long dateOf(Proposal proposal) {
        return proposal.entries().getFirst().batch().header().timeMillis();
    }

    Proposal of(Proposal truth) {
        var rival = new Proposal(truth.entries().stream().map(this::of).toList());
        stories.put(truth.bundle().id(), new Story(rival.bundle().id(), dateOf(truth)));
        return rival;
    }

    @Nullable
    Story about(BundleId truth) {
        return stories.get(truth);
    }

    /**
     * One millisecond later, and with the first publisher's slices moved last. An honest leader might have made it. The second
     * story is a chain of its own, for as long as the first is not certified.
     */
    Proposal.Entry of(Proposal.Entry entry) {
        Batch batch = entry.batch();
        List<Slice> slices = batch.slices();
        List<Integer> order = IntStream.range(0, slices.size())
                .boxed()
                .sorted(Comparator.comparing(i -> slices.get(i)
                        .header()
                        .publisher()
                        .equals(slices.getFirst().header().publisher())))
                .toList();
        ChainHead parent = headsByTrueHash.get(batch.header().parent());
        // A checkpoint's contents follow from its parent, so only its time can differ.
        if (parent == null || batch.checkpoint() != null || !known.isPipelined(batch, parent.timeMillis() - 1)) {
            parent = Forger.parentOf(batch);
        }
        Batch rival = Forger.rebuild(
                batch,
                parent,
                batch.header().timeMillis() + 1,
                order.stream().map(slices::get).toList());
        headsByTrueHash.put(batch.hash(), rival.head());
        return entry.authenticators().isEmpty()
                ? forger.entry(entry.view(), rival, null)
                : new Proposal.Entry(
                        entry.view(),
                        rival,
                        order.stream().map(entry.authenticators()::get).toList());
    }
}
