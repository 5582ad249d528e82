package org.tallystick.simulator.lie;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.MemberRows;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.wire.ToClient;

/** Lies about what has expired. */
final class RetentionLies implements LieFamily {
    private final Liar liar;
    private final Conspiracy gang;
    private final Map<BundleId, Proposal> falsified = new HashMap<>();
    private long subscriptionId;

    RetentionLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        return switch (message) {
            case Proposal proposal
            when gang.isLying() && proposal.entries().stream().anyMatch(RetentionLies::isCheckpoint) ->
                liar.always(Lie.CHECKPOINT_WITHHELD) && liar.told(Lie.CHECKPOINT_WITHHELD)
                        ? List.of()
                        : List.of(falsified.computeIfAbsent(proposal.bundle().id(), _ -> falsify(proposal)));
            case HistoryReply reply
            when !reply.starts().isEmpty() && liar.tells(Lie.FALSE_LOG_START) ->
                List.of(new HistoryReply(
                        reply.id(),
                        reply.ranges(),
                        reply.starts().stream().map(this::falsify).toList()));
            default -> List.of(message);
        };
    }

    private static boolean isCheckpoint(Proposal.Entry entry) {
        return entry.batch().checkpoint() != null;
    }

    private Proposal falsify(Proposal honest) {
        var proposal = new Proposal(honest.entries().stream()
                .map(entry -> new Proposal.Entry(entry.view(), falsify(entry.batch()), entry.authenticators()))
                .toList());
        if (!proposal.bundle().id().equals(honest.bundle().id())) {
            gang.messageRecord.add(proposal);
            gang.back(proposal.bundle());
        }
        return proposal;
    }

    private Batch falsify(Batch batch) {
        Checkpoint real = batch.checkpoint();
        if (real == null) {
            return batch;
        }
        long time = batch.header().timeMillis();
        Snapshot here = real.here();
        if (!real.start().equals(here) && liar.tells(Lie.EARLY_TRIM)) {
            return Forger.checkpoint(batch, time, new Checkpoint(here, here, real.retention(), real.removal()));
        }
        if (liar.tells(Lie.CHECKPOINT_FROM_THE_FUTURE)) {
            return Forger.checkpoint(
                    batch,
                    time + Forger.YEAR_MILLIS,
                    new Checkpoint(here, trimAfterAYear(batch, real), real.retention(), removalAfterAYear(batch)));
        }
        if (liar.tells(Lie.CHECKPOINT_FORGETS_PUBLISHERS)) {
            var blank = new Snapshot(here.head(), here.totalBytes(), here.historyRoot(), 0, Accumulator.EMPTY_ROOT);
            return Forger.checkpoint(
                    batch, time, new Checkpoint(blank, real.start(), real.retention(), real.removal()));
        }
        if (here.publishers() > 0 && liar.tells(Lie.CHECKPOINT_REMOVES_OTHER_ROWS)) {
            var rows = (BitSet) real.removal().rows().clone();
            rows.flip(gang.dice.nextInt(here.publishers()));
            return Forger.checkpoint(
                    batch,
                    time,
                    new Checkpoint(
                            here, real.start(), real.retention(), real.removal().with(rows)));
        }
        return batch;
    }

    private RowRemoval removalAfterAYear(Batch batch) {
        return gang.messageRecord.log(batch.partition()).reversed().stream()
                .flatMap(earlier -> Stream.ofNullable(earlier.checkpoint()))
                .findFirst()
                .map(Checkpoint::removal)
                .orElse(RowRemoval.NONE)
                .next(batch.header().timeMillis() + Forger.YEAR_MILLIS);
    }

    /** What an honest replica would trim if the date were true: all that the last checkpoint of new records covered. */
    private Snapshot trimAfterAYear(Batch batch, Checkpoint real) {
        List<Batch> log = gang.messageRecord.log(batch.partition());
        for (int i = log.size() - 1; i > 0; i--) {
            Checkpoint mark = log.get(i).checkpoint();
            if (mark != null && !log.get(i - 1).slices().isEmpty()) {
                return mark.here().head().nextOffset() == real.here().head().nextOffset() ? real.here() : mark.here();
            }
        }
        return real.start();
    }

    /** A replica that took this would let a publisher's first message be replayed. */
    private LogStart falsify(LogStart real) {
        return new LogStart(
                real.trim(), real.history(), real.sequences().stream().skip(1).toList());
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        return List.of(
                switch (answer) {
                    case ToClient.Subscribed subscribed -> {
                        subscriptionId = subscribed.id();
                        yield answer;
                    }
                    case ToClient.Deliver deliver
                    when liar.tells(Lie.FALSELY_TRIMMED) ->
                        new ToClient.Trimmed(subscriptionId, claimOfExpiry(deliver.range()));
                    case ToClient.Fetched fetched
                    when fetched.range() != null && liar.tells(Lie.FALSELY_TRIMMED) ->
                        new ToClient.Trimmed(fetched.id(), claimOfExpiry(fetched.range()));
                    case ToClient.Expired(SequenceProof real)
                    when liar.tells(Lie.FALSELY_EXPIRED) -> {
                        SequenceEntry entry = real.entry();
                        var further = new SequenceEntry(entry.key(), entry.session(), entry.nextSequence() + 100);
                        yield new ToClient.Expired(new SequenceProof(further, real.rows(), real.trim()));
                    }
                    case ToClient.FinalSequence(long id, int partition, FinalSequenceProof real)
                    when real != null && liar.tells(Lie.FALSE_FINAL_SEQUENCE) -> {
                        var none = new MemberRows(real.rows().hashes(), List.of());
                        yield new ToClient.FinalSequence(
                                id, partition, new FinalSequenceProof(none, real.checkpoint()));
                    }
                    default -> answer;
                });
    }

    /** A real checkpoint that trims less than is claimed, a real one altered, or one that only the liars certified. */
    private CertifiedCheckpoint claimOfExpiry(CertifiedRange withheld) {
        Batch last = withheld.last();
        var end = new Snapshot(last.head(), 0, last.hash(), 0, Accumulator.EMPTY_ROOT);
        var allGone = new Checkpoint(end, end, Retention.SHORTEST);
        for (CertifiedRange range : gang.messageRecord.ranges(last.partition()).reversed()) {
            if (range.last().checkpoint() != null && gang.dice.nextBoolean()) {
                CertifiedCheckpoint real =
                        CertifiedCheckpoint.of(range, range.batches().size() - 1);
                return gang.dice.nextBoolean() ? real : new CertifiedCheckpoint(allGone, real.batch());
            }
        }
        Batch forged = Batch.checkpointAfter(last.head(), gang.founders.group(), 0, 0, 0, allGone);
        QuorumProof certificate = gang.forger.proof(Phase.ATTEST, Leaf.of(0, forged), gang.members());
        return CertifiedCheckpoint.of(new CertifiedRange(List.of(forged), certificate), 0);
    }
}
