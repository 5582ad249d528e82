package org.tallystick.simulator.lie;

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
import org.tallystick.ledger.roster.LeaderSchedule;

/** Sends one honest member far more than it may hold for a liar, in valid slices of the largest size that never get logged. */
final class FloodLies implements LieFamily {
    private static final int SLICES = 600;
    private static final int SLICES_AT_A_TIME = 25;

    private record Term(int partition, long view) {}

    private final Liar liar;
    private final Conspiracy gang;
    private final Map<Term, ChainHead> tips = new HashMap<>();
    private @Nullable Records records;
    private int victim;
    private double shareOfProposals;
    private int sent;

    FloodLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    @Override
    public void improvise() {
        List<Integer> partitions = List.copyOf(liar.views().keySet());
        if (sent >= SLICES || partitions.isEmpty() || !liar.always(Lie.FLOOD)) {
            return;
        }
        if (records == null) {
            records = Records.of(List.of(new byte[Limits.MAX_RECORD_BYTES]));
            victim = gang.dice.oneOf(liar.peers().stream()
                    .filter(peer -> !gang.members().contains(peer))
                    .toList());
            shareOfProposals = gang.dice.oneOf(List.of(0.0, 0.5, 1.0));
        }
        liar.told(Lie.FLOOD);
        for (int i = 0; i < SLICES_AT_A_TIME; i++, sent++) {
            // One time in five it is a partition that does not exist.
            int partition = gang.dice.chance(0.2) ? partitions.getLast() + 1 : gang.dice.oneOf(partitions);
            boolean proposes = gang.dice.chance(shareOfProposals);
            // A slice that is passed on skips a sequence number, and one that is proposed finds only one vote.
            SliceHeader header = gang.rogueApp().newHeader(partition, proposes ? 0 : 1, records);
            Submission slice = gang.rogueApp().signed(header, records);
            liar.send(victim, proposes ? proposalOf(slice) : new Relay(List.of(slice)));
        }
    }

    /** In the present view if the liar leads it, and otherwise in its next. */
    private PeerMessage proposalOf(Submission slice) {
        int partition = slice.header().partition();
        long view = liar.views().getOrDefault(partition, 0L);
        while (LeaderSchedule.leader(partition, view, gang.founders.size()) != liar.member()) {
            view++;
        }
        List<Batch> log = gang.messageRecord.log(partition);
        ChainHead certified = log.isEmpty()
                ? ChainHead.genesis(gang.founders.roster().exchange(), partition)
                : log.getLast().head();
        var term = new Term(partition, view);
        long governanceHeight = gang.messageRecord.log(0).size();
        Batch batch = Batch.after(
                tips.getOrDefault(term, certified),
                gang.founders.group(),
                gang.keyring.latest().seatHistory().epochAt(governanceHeight),
                gang.world.trueDateMillis(),
                governanceHeight,
                List.of(slice.slice()));
        tips.put(term, batch.head());
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of(slice.authenticator()))));
    }
}
