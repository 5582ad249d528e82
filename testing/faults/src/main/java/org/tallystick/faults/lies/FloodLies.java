package org.tallystick.faults.lies;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;

/** Sends one honest member far more than it may hold for a liar, in valid slices of the largest size that never get logged. */
final class FloodLies extends LieFamily {
    private static final int SLICES = 600;
    private static final int SLICES_AT_A_TIME = 25;

    private record Term(int partition, long view) {}

    private final Map<Term, ChainHead> tips = new HashMap<>();
    private @Nullable Records records;
    private int victim;
    private double shareOfProposals;
    private int sent;

    FloodLies(Liar liar) {
        super(liar);
    }

    @Override
    void improvise() {
        List<Integer> partitions = List.copyOf(host.views().keySet());
        if (sent >= SLICES || partitions.isEmpty() || !liar.always(Lie.FLOOD)) {
            return;
        }
        if (records == null) {
            records = Records.of(List.of(new byte[Limits.MAX_RECORD_BYTES]));
            victim = dice.oneOf(liar.peers().stream()
                    .filter(peer -> !host.accomplices().contains(peer))
                    .toList());
            shareOfProposals = dice.oneOf(List.of(0.0, 0.5, 1.0));
        }
        liar.told(Lie.FLOOD);
        for (int i = 0; i < SLICES_AT_A_TIME; i++, sent++) {
            // One time in five it is a partition that does not exist.
            int partition = dice.chance(0.2) ? partitions.getLast() + 1 : dice.oneOf(partitions);
            boolean proposes = dice.chance(shareOfProposals);
            // A slice that is passed on skips a sequence number, and one that is proposed finds only one vote.
            SliceHeader header = host.rogueApp().newHeader(partition, proposes ? 0 : 1, records);
            Submission slice = host.rogueApp().signed(header, records);
            liar.send(victim, proposes ? proposalOf(slice) : new Relay(List.of(slice)));
        }
    }

    /** In the present view if the liar leads it, and otherwise in its next. */
    private PeerMessage proposalOf(Submission slice) {
        int partition = slice.header().partition();
        long view = liar.nextViewLed(partition, host.views().getOrDefault(partition, 0L));
        List<Batch> log = known.log(partition);
        ChainHead certified = log.isEmpty()
                ? ChainHead.genesis(host.seat().roster().exchange(), partition)
                : log.getLast().head();
        var term = new Term(partition, view);
        long governanceHeight = known.log(0).size();
        Batch batch = Batch.after(
                tips.getOrDefault(term, certified),
                host.seat().groupId(),
                host.seat().roster().seatHistory().epochAt(governanceHeight),
                host.dateMillis(),
                governanceHeight,
                List.of(slice.slice()));
        tips.put(term, batch.head());
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of(slice.authenticator()))));
    }
}
