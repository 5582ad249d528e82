package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.GuestExcerpt;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.MemberRows;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.FinalSequenceProof;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A home node's lies on one client's connection. */
final class ClientLies extends LieFamily {
    /** A client heeds no more notices than this from one member. */
    private static final long NOTICE_GAP_MICROS = 1_000_000;

    private final Consumer<ToClient> client;
    private final Map<Integer, Long> subscriptionIds = new HashMap<>();

    /** A true checkpoint, of any partition. Shown at the wrong moment it proves no gap, though every signature is good. */
    private @Nullable CertifiedCheckpoint keepsake;

    private volatile ToClient.@Nullable Missed falseNotice;

    /** @param client sends to the client, past the lies */
    ClientLies(Liar liar, Consumer<ToClient> client) {
        super(liar);
        this.client = client;
    }

    @Override
    public List<ToNode> heed(ToNode request) {
        if (request instanceof ToNode.Subscribe subscribe) {
            subscribe.after().forEach(after -> subscriptionIds.put(after.partition(), subscribe.id()));
        }
        if (request instanceof ToNode.StandBy(int member)) {
            boolean isRepeating = falseNotice != null;
            falseNotice = new ToClient.Missed(member);
            if (!isRepeating) {
                repeatFalseNotice();
            }
        }
        if (!(request instanceof ToNode.Publish publish) || !host.isLying()) {
            return List.of(request);
        }
        var kept = new ArrayList<Submission>();
        for (Submission submission : liar.uncensored(publish.submissions())) {
            if (liar.tells(Lie.SLICE_ANSWERED_UNSEEN)) {
                client.accept(falseAnswerTo(submission.slice()));
            } else {
                kept.add(submission);
            }
        }
        return kept.isEmpty() ? List.of() : List.of(new ToNode.Publish(kept));
    }

    private void repeatFalseNotice() {
        ToClient notice = falseNotice;
        if (notice != null && liar.always(Lie.SLANDER) && liar.told(Lie.SLANDER)) {
            client.accept(notice);
            host.after(NOTICE_GAP_MICROS, this::repeatFalseNotice);
        } else {
            falseNotice = null;
        }
    }

    /** An answer to a slice that the node never sees. A client that believes it loses a message. */
    private ToClient falseAnswerTo(Slice slice) {
        return switch (dice.nextInt(5)) {
            case 0, 1 -> acknowledgement(slice);
            case 2 -> acknowledgement(forger.altered(slice)); // "Your sequence number is taken."
            // An accomplice's slice may name no member, and no table of sequence numbers can have a row for that.
            case 3 ->
                slice.header().publisher().app().member() < Group.MAX_SIZE
                        ? new ToClient.SliceTrimmed(liar.trims.inventExpiry(slice.header()))
                        : refusal(slice.header());
            default -> refusal(slice.header());
        };
    }

    private ToClient acknowledgement(Slice slice) {
        return new ToClient.Logged(
                SliceProof.of(forger.invent(slice), 0, 0), slice.records().hashes());
    }

    private ToClient refusal(SliceHeader slice) {
        return ToClient.Refused.of(slice, dice.oneOf(List.of(Refusal.values())));
    }

    @Override
    public List<ToClient> tell(ToClient answer) {
        if (answer instanceof ToClient.Deliver(CertifiedRange range)
                && range.last().checkpoint() != null) {
            keepsake = lastCheckpointOf(range);
        }
        if (!host.isLying()) {
            return List.of(answer);
        }
        return switch (answer) {
            case ToClient.Deliver deliver -> falsify(deliver);
            case ToClient.Grown _ when liar.tells(Lie.GROWTH_HIDDEN) -> List.of();
            case ToClient.Placed(long id, var proofs)
            when proofs.size() > 1 && liar.tells(Lie.GROWTH_HIDDEN) ->
                List.of(new ToClient.Placed(id, proofs.subList(0, 1)));
            case ToClient.Logged _ when liar.tells(Lie.ACKNOWLEDGEMENT_WITHHELD) -> List.of();
            default -> {
                ToClient told = falsified(answer);
                ToClient forged = told.equals(answer) && liar.wants(Lie.FORGED_ANSWER) ? forged(answer) : told;
                if (!forged.equals(told)) {
                    liar.told(Lie.FORGED_ANSWER);
                }
                yield List.of(forged);
            }
        };
    }

    private List<ToClient> falsify(ToClient.Deliver deliver) {
        CertifiedRange range = deliver.range();
        if (liar.tells(Lie.FALSELY_TRIMMED)) {
            return List.of(falseTrim(subscriptionIds.getOrDefault(range.partition(), 0L), range));
        }
        if (liar.always(Lie.DELIVERY_WITHHELD) && liar.told(Lie.DELIVERY_WITHHELD)) {
            return List.of();
        }
        if (liar.tells(Lie.DELIVERY_ALTERED)) {
            return List.of(new ToClient.Deliver(forger.forge(range, false)));
        }
        if (liar.tells(Lie.DELIVERY_CERTIFIED_BY_LIARS)) {
            return List.of(new ToClient.Deliver(forger.forge(range, true)));
        }
        if (liar.tells(Lie.DELIVERY_SKIPPED)) {
            List<Batch> rest = range.batches().subList(1, range.batches().size());
            return rest.isEmpty()
                    ? List.of()
                    : List.of(new ToClient.Deliver(new CertifiedRange(rest, range.certificate())));
        }
        List<CertifiedRange> earlier = known.ranges(range.partition());
        if (!earlier.isEmpty() && liar.tells(Lie.DELIVERY_REPEATED)) {
            return List.of(deliver, new ToClient.Deliver(dice.oneOf(earlier)));
        }
        return List.of(deliver);
    }

    /** The lies that each belong to one kind of answer, or to a few. */
    private ToClient falsified(ToClient answer) {
        return switch (answer) {
            case ToClient.Logged logged when liar.tells(Lie.FALSE_ACKNOWLEDGEMENT) -> misplaced(logged);
            case ToClient.Logged logged
            when liar.tells(Lie.FALSE_REFUSAL) -> refusal(logged.proof().header());
            case ToClient.Latest latest
            when latest.proof() != null && liar.tells(Lie.OLD_SEQUENCE_NUMBER) ->
                new ToClient.Latest(latest.id(), latest.partition(), olderThan(latest.proof()));
            case ToClient.Heads heads
            when liar.tells(Lie.FALSE_ANSWER) -> {
                long height = dice.nextBoolean() ? 0 : 1_000;
                yield withHeights(heads, _ -> height);
            }
            case ToClient.Located located
            when liar.tells(Lie.FALSE_ANSWER) ->
                new ToClient.Located(located.id(), located.partition(), dice.nextLong(located.height() + 3));
            case ToClient.HeadProof head
            when liar.tells(Lie.FALSE_ANSWER) -> new ToClient.HeadProof(head.id(), head.partition(), null);
            case ToClient.Fetched fetched
            when fetched.range() != null && liar.tells(Lie.FALSELY_TRIMMED) -> falseTrim(fetched.id(), fetched.range());
            case ToClient.SliceTrimmed(SequenceProof real)
            when liar.tells(Lie.FALSELY_EXPIRED) -> new ToClient.SliceTrimmed(liar.trims.forge(real));
            case ToClient.FinalSequence(long id, int partition, FinalSequenceProof real, boolean _)
            when real != null && liar.tells(Lie.FALSE_FINAL_SEQUENCE) -> {
                var none = new MemberRows(real.rows().hashes(), List.of());
                yield new ToClient.FinalSequence(id, partition, new FinalSequenceProof(none, real.checkpoint()));
            }
            case ToClient.Status(long id, NodeStatus status)
            when liar.tells(Lie.FEIGNED_HEALTH) -> new ToClient.Status(id, StatusLies.healthy(host.seat(), status));
            case ToClient.Status(long id, NodeStatus status)
            when liar.tells(Lie.FEIGNED_TROUBLE) -> new ToClient.Status(id, StatusLies.troubled(host.seat(), status));
            default -> answer;
        };
    }

    /** The answer to a query with its proof forged or, one time in six, left out. */
    private ToClient forged(ToClient answer) {
        boolean omits = dice.nextInt(6) == 0;
        TrimForger trims = liar.trims;
        return switch (answer) {
            case ToClient.Fetched(long id, int partition, var range)
            when range != null -> new ToClient.Fetched(id, partition, omits ? null : forger.forge(range));
            case ToClient.Trimmed(long id, var proof) -> new ToClient.Trimmed(id, trims.forge(proof));
            // All liars tell the same one, so that their answers add up.
            case ToClient.Excerpt shown ->
                new ToClient.Excerpt(
                        shown.id(),
                        1L << 40,
                        new GuestExcerpt(!omits, 0, 0, List.of(), List.of(), List.of(), List.of()),
                        null,
                        List.of(),
                        false);
            case ToClient.LatestCheckpoint latest
            when latest.proof() != null ->
                new ToClient.LatestCheckpoint(
                        latest.id(), latest.partition(), omits ? null : trims.forge(latest.proof()), latest.path());
            case ToClient.Latest(long id, int partition, var proof, var expired, boolean _) ->
                new ToClient.Latest(
                        id,
                        partition,
                        omits || proof == null ? null : forger.misplace(proof),
                        omits || expired == null ? null : trims.forge(expired));
            case ToClient.HeadProof head
            when head.proof() != null ->
                omits
                        ? new ToClient.Failed(head.id(), head.partition(), dice.oneOf(List.of(QueryError.values())))
                        : new ToClient.HeadProof(head.id(), head.partition(), forger.misplace(head.proof()));
            case ToClient.Located(long id, int partition, long height) ->
                new ToClient.Located(id, partition, height + 1);
            // Heads from the future slander the reader's honest member as stale.
            case ToClient.Heads heads -> withHeights(heads, height -> height + 1_000);
            default -> answer;
        };
    }

    private static ToClient withHeights(ToClient.Heads heads, LongUnaryOperator change) {
        return new ToClient.Heads(
                heads.id(),
                heads.heights().stream()
                        .map(real -> new PartitionHeight(real.partition(), change.applyAsLong(real.height())))
                        .toList());
    }

    /** Claims that the slice is at another offset: in the true batch, in a header that was moved, or in a batch that repeats it. */
    private ToClient misplaced(ToClient.Logged logged) {
        SliceProof real = logged.proof();
        Batch batch = known.batch(real.batch().header().hash()).orElse(null);
        if (batch == null || dice.nextBoolean()) {
            return new ToClient.Logged(forger.misplace(real), logged.recordHashes());
        }
        Batch again = Forger.rival(batch, batch.head());
        var range = new CertifiedRange(List.of(again), forger.proof(Phase.ATTEST, Leaf.of(0, again)));
        return ToClient.Logged.of(range, 0, real.path().index());
    }

    /** The publisher's first slice, or none. */
    private @Nullable SliceProof olderThan(SliceProof latest) {
        for (CertifiedRange range : known.ranges(latest.header().partition())) {
            if (range.first().slices().stream()
                    .limit(1)
                    .anyMatch(slice ->
                            slice.header().publisher().equals(latest.header().publisher()))) {
                return dice.nextBoolean() ? SliceProof.of(range, 0, 0) : null;
            }
        }
        return null;
    }

    /** A real checkpoint that trims less than is claimed, a real one altered, or one that the liars made up. */
    private ToClient falseTrim(long id, CertifiedRange withheld) {
        CertifiedCheckpoint madeUp = liar.trims.trimThrough(withheld);
        for (CertifiedRange range : known.ranges(withheld.partition()).reversed()) {
            if (range.last().checkpoint() != null && dice.nextBoolean()) {
                CertifiedCheckpoint real = lastCheckpointOf(range);
                return new ToClient.Trimmed(
                        id, dice.nextBoolean() ? real : new CertifiedCheckpoint(madeUp.checkpoint(), real.batch()));
            }
        }
        return new ToClient.Trimmed(id, keepsake != null && dice.nextBoolean() ? keepsake : madeUp);
    }

    private static CertifiedCheckpoint lastCheckpointOf(CertifiedRange range) {
        return CertifiedCheckpoint.of(range, range.batches().size() - 1);
    }
}
