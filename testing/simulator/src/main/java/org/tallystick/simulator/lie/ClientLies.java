package org.tallystick.simulator.lie;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** A home node's lies to its clients. */
final class ClientLies implements LieFamily {
    private final Liar liar;
    private final Conspiracy gang;

    ClientLies(Liar liar) {
        this.liar = liar;
        this.gang = liar.gang;
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        return switch (answer) {
            case ToClient.Deliver deliver -> falsify(deliver);
            case ToClient.Logged logged when liar.tells(Lie.FALSE_ACKNOWLEDGEMENT) -> List.of(falsify(logged));
            case ToClient.Logged logged
            when liar.tells(Lie.FALSE_REFUSAL) ->
                List.of(ToClient.Refused.of(logged.proof().header(), gang.dice.oneOf(List.of(Refusal.values()))));
            case ToClient.Latest latest
            when latest.proof() != null && liar.tells(Lie.OLD_SEQUENCE_NUMBER) ->
                List.of(new ToClient.Latest(latest.id(), latest.partition(), olderThan(latest.proof())));
            case ToClient.Heads heads
            when liar.tells(Lie.FALSE_ANSWER) -> {
                long height = gang.dice.nextBoolean() ? 0 : 1_000;
                yield List.of(new ToClient.Heads(
                        heads.id(),
                        heads.heights().stream()
                                .map(real -> new PartitionHeight(real.partition(), height))
                                .toList()));
            }
            case ToClient.Located located
            when liar.tells(Lie.FALSE_ANSWER) ->
                List.of(new ToClient.Located(
                        located.id(), located.partition(), gang.dice.nextLong(located.height() + 3)));
            case ToClient.HeadProof head
            when liar.tells(Lie.FALSE_ANSWER) -> List.of(new ToClient.HeadProof(head.id(), head.partition(), null));
            default -> List.of(answer);
        };
    }

    private List<ToClient> falsify(ToClient.Deliver deliver) {
        CertifiedRange range = deliver.range();
        if (liar.always(Lie.DELIVERY_WITHHELD) && liar.told(Lie.DELIVERY_WITHHELD)) {
            return List.of();
        }
        if (liar.tells(Lie.DELIVERY_ALTERED)) {
            return List.of(new ToClient.Deliver(gang.forger.altered(range, false, gang.members())));
        }
        if (liar.tells(Lie.DELIVERY_CERTIFIED_BY_LIARS)) {
            return List.of(new ToClient.Deliver(gang.forger.altered(range, true, gang.members())));
        }
        if (liar.tells(Lie.DELIVERY_SKIPPED)) {
            List<Batch> rest = range.batches().subList(1, range.batches().size());
            return rest.isEmpty()
                    ? List.of()
                    : List.of(new ToClient.Deliver(new CertifiedRange(rest, range.certificate())));
        }
        List<CertifiedRange> earlier = gang.messageRecord.ranges(range.partition());
        if (!earlier.isEmpty() && liar.tells(Lie.DELIVERY_REPEATED)) {
            return List.of(deliver, new ToClient.Deliver(gang.dice.oneOf(earlier)));
        }
        return List.of(deliver);
    }

    /** Claims that the slice is at another offset: within the true batch, or in one that only the liars certified. */
    private ToClient falsify(ToClient.Logged logged) {
        SliceProof real = logged.proof();
        Batch batch = gang.messageRecord.batch(real.batch().header().hash()).orElse(null);
        if (batch == null || gang.dice.nextBoolean()) {
            var shifted = new SliceProof(
                    real.header(), real.authorship(), real.recordsBefore() + 1, real.path(), real.batch());
            return new ToClient.Logged(shifted, logged.recordHashes());
        }
        Batch again = Forger.rival(batch, batch.head());
        var range =
                new CertifiedRange(List.of(again), gang.forger.proof(Phase.ATTEST, Leaf.of(0, again), gang.members()));
        return ToClient.Logged.of(range, 0, real.path().index());
    }

    /** The publisher's first slice, or none. */
    private @Nullable SliceProof olderThan(SliceProof latest) {
        for (CertifiedRange range : gang.messageRecord.ranges(latest.header().partition())) {
            if (range.first().slices().stream()
                    .limit(1)
                    .anyMatch(slice ->
                            slice.header().publisher().equals(latest.header().publisher()))) {
                return gang.dice.nextBoolean() ? SliceProof.of(range, 0, 0) : null;
            }
        }
        return null;
    }
}
