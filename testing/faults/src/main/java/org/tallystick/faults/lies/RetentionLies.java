package org.tallystick.faults.lies;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.BundleId;

/** A leader's lies about what has expired. */
final class RetentionLies extends LieFamily {
    private final Map<BundleId, Proposal> falsified = recent(256);

    RetentionLies(Liar liar) {
        super(liar);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        return switch (message) {
            case Proposal proposal
            when host.isLying() && proposal.entries().stream().anyMatch(RetentionLies::isCheckpoint) ->
                liar.always(Lie.CHECKPOINT_WITHHELD) && liar.told(Lie.CHECKPOINT_WITHHELD)
                        ? List.of()
                        : List.of(falsified.computeIfAbsent(proposal.bundle().id(), _ -> falsify(proposal)));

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
            known.add(proposal);
            liar.back(proposal.bundle());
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
            return Forger.checkpoint(batch, time, real.trimmingTo(here));
        }
        if (liar.tells(Lie.CHECKPOINT_FROM_THE_FUTURE)) {
            return Forger.checkpoint(
                    batch,
                    time + Forger.YEAR_MILLIS,
                    new Checkpoint(here, trimAfterAYear(batch, real), real.retention(), removalAfterAYear(batch))
                            .watchedFor(real.watchedMillis()));
        }
        if (liar.tells(Lie.CHECKPOINT_FORGETS_PUBLISHERS)) {
            var blank = new Snapshot(here.head(), here.totalBytes(), here.historyRoot(), 0, Accumulator.EMPTY_ROOT);
            return Forger.checkpoint(
                    batch,
                    time,
                    new Checkpoint(blank, real.start(), real.retention(), real.removal())
                            .watchedFor(real.watchedMillis()));
        }
        if (here.publishers() > 0 && liar.tells(Lie.CHECKPOINT_REMOVES_OTHER_ROWS)) {
            var rows = (BitSet) real.removal().rows().clone();
            rows.flip(dice.nextInt(here.publishers()));
            return Forger.checkpoint(
                    batch,
                    time,
                    new Checkpoint(
                                    here,
                                    real.start(),
                                    real.retention(),
                                    real.removal().with(rows))
                            .watchedFor(real.watchedMillis()));
        }
        return batch;
    }

    private RowRemoval removalAfterAYear(Batch batch) {
        return known.log(batch.partition()).reversed().stream()
                .flatMap(earlier -> Stream.ofNullable(earlier.checkpoint()))
                .findFirst()
                .map(Checkpoint::removal)
                .orElse(RowRemoval.NONE)
                .next(batch.header().timeMillis() + Forger.YEAR_MILLIS);
    }

    /** What an honest replica would trim if the date were true. Below level 3 that is all that the last checkpoint of new records covered. */
    private Snapshot trimAfterAYear(Batch batch, Checkpoint real) {
        if (real.watchedMillis() != Checkpoint.UNWATCHED) {
            return real.start();
        }
        List<Batch> log = known.log(batch.partition());
        for (int i = log.size() - 1; i > 0; i--) {
            Checkpoint mark = log.get(i).checkpoint();
            if (mark != null && !log.get(i - 1).slices().isEmpty()) {
                return mark.here().head().nextOffset() == real.here().head().nextOffset() ? real.here() : mark.here();
            }
        }
        return real.start();
    }
}
