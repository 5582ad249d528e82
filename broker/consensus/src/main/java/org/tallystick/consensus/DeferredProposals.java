package org.tallystick.consensus;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.consensus.message.Proposal;

/**
 * Keeps the proposals that come while this replica's disk can take no batches. Nobody sends a proposal twice, so if a few
 * replicas dropped one for a moment's lack of room, only a change of leader would get it certified.
 */
final class DeferredProposals {
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private record Deferred(Proposal proposal, BitSet admitted, long costBytes) {}

    private final Context context;
    private final Ordering ordering;
    private final List<ArrayDeque<Deferred>> bySender;
    private final long[] bytesBySender;

    DeferredProposals(Context context, Ordering ordering) {
        this.context = context;
        this.ordering = ordering;
        bySender = Stream.generate(ArrayDeque<Deferred>::new)
                .limit(context.seat.size())
                .toList();
        bytesBySender = new long[context.seat.size()];
    }

    void takeOrDefer(int sender, Proposal proposal, BitSet admitted) {
        ArrayDeque<Deferred> queue = bySender.get(sender);
        if (queue.isEmpty() && context.canTakeProposals()) {
            ordering.onProposal(sender, proposal, admitted);
            return;
        }
        long costBytes = 0;
        for (Proposal.Entry entry : proposal.entries()) {
            costBytes += entry.batch().sizeBytes() + ENTRY_OVERHEAD_BYTES;
        }
        queue.add(new Deferred(proposal, admitted, costBytes));
        bytesBySender[sender] += costBytes;
        // An honest leader has less than this under way, so the oldest are certified, and catch-up will bring them.
        while (bytesBySender[sender] > 3 * Rounds.MAX_BYTES_TO_PROPOSE / 2) {
            bytesBySender[sender] -= queue.remove().costBytes;
        }
    }

    void resume() {
        for (int sender = 0; sender < bytesBySender.length; sender++) {
            ArrayDeque<Deferred> queue = bySender.get(sender);
            while (!queue.isEmpty() && context.canTakeProposals()) {
                Deferred next = queue.remove();
                bytesBySender[sender] -= next.costBytes;
                ordering.onProposal(sender, next.proposal, next.admitted);
            }
        }
    }
}
