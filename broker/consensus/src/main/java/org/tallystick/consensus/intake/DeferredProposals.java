package org.tallystick.consensus.intake;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.message.Proposal;

/**
 * Keeps the proposals that come while this replica's disk can take no batches. Nobody sends a proposal twice, so if a few
 * replicas dropped one for a moment's lack of room, only a change of leader would get it certified.
 */
public final class DeferredProposals {
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private record Deferred(Proposal proposal, BitSet admitted, long costBytes) {}

    private final Core core;
    private final DiskState disk;
    private final List<ArrayDeque<Deferred>> bySender;
    private final long[] bytesBySender;

    public DeferredProposals(int members, Core core, DiskState disk) {
        this.core = core;
        this.disk = disk;
        bySender = Stream.generate(ArrayDeque<Deferred>::new).limit(members).toList();
        bytesBySender = new long[members];
    }

    public void takeOrDefer(int sender, Proposal proposal, BitSet admitted) {
        ArrayDeque<Deferred> queue = bySender.get(sender);
        if (queue.isEmpty() && disk.canTakeProposals()) {
            core.onProposal(sender, proposal, admitted);
            return;
        }
        long costBytes = proposal.entries().stream()
                .mapToLong(entry -> entry.batch().sizeBytes() + ENTRY_OVERHEAD_BYTES)
                .sum();
        queue.add(new Deferred(proposal, admitted, costBytes));
        bytesBySender[sender] += costBytes;
        // An honest leader has less than this under way, so the oldest are certified, and catch-up will bring them.
        while (bytesBySender[sender] > 3 * Rounds.MAX_BYTES_TO_PROPOSE / 2) {
            bytesBySender[sender] -= queue.remove().costBytes;
        }
    }

    public void resume() {
        for (int sender = 0; sender < bytesBySender.length; sender++) {
            ArrayDeque<Deferred> queue = bySender.get(sender);
            while (!queue.isEmpty() && disk.canTakeProposals()) {
                Deferred next = queue.remove();
                bytesBySender[sender] -= next.costBytes;
                core.onProposal(sender, next.proposal, next.admitted);
            }
        }
    }
}
