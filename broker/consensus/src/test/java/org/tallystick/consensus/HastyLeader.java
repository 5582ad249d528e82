package org.tallystick.consensus;

import java.util.List;
import java.util.Objects;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;

/** A partition's first leader, which states all that the wall clocks have gained as watched, and trims what follows from that. */
final class HastyLeader implements MemoryExchange.Network {
    private final MemoryExchange exchange;
    private final int partition;
    private final boolean isWary;
    private boolean hasProposedATrim;

    HastyLeader(MemoryExchange exchange, int partition, boolean isWary) {
        this.exchange = exchange;
        this.partition = partition;
        this.isWary = isWary;
    }

    boolean hasProposedATrim() {
        return hasProposedATrim;
    }

    @Override
    public boolean carries(MemoryExchange.Node from, int to, PeerMessage message) {
        if (!(message instanceof Proposal proposal)) {
            return true;
        }
        Proposal.Entry entry = proposal.entries().getFirst();
        if (entry.view() > 0
                || entry.batch().partition() != partition
                || !entry.batch().isCheckpoint()) {
            return true;
        }
        from.deliver(to, new Proposal(List.of(new Proposal.Entry(0, falsify(from, entry.batch()), List.of()))));
        return false;
    }

    private Batch falsify(MemoryExchange.Node leader, Batch honest) {
        LogSummary summary = LogSummary.empty(ChainHead.genesis(exchange.roster.exchange(), partition));
        leader.log(partition).forEach(range -> range.batches().forEach(summary::add));
        long time = honest.timeMillis();
        Checkpoint real = Objects.requireNonNull(honest.checkpoint());
        Checkpoint lie = summary.withItsTrim(real.watchedFor(time - summary.lastCheckpointMillis()), time, isWary);
        hasProposedATrim |=
                lie.start().head().nextOffset() > real.start().head().nextOffset();
        return Batch.checkpointAfter(real.here().head(), 0, honest.epoch(), time, honest.governanceHeight(), lie);
    }
}
