package org.tallystick.faults.lies;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Falsifies what one client is told. */
final class Tamperer {
    private final ProofForger proofForger;
    private final TrimForger trims;
    private final Map<Integer, Long> subscriptionIds = new HashMap<>();
    /** A true checkpoint, of any partition. Shown at the wrong moment it proves no gap, though every signature is good. */
    private @Nullable CertifiedCheckpoint keepsake;

    Tamperer(LyingMember lyingMember) {
        proofForger = new ProofForger(lyingMember);
        trims = new TrimForger(lyingMember);
    }

    void overhear(ToNode.Subscribe subscribe) {
        subscribe.after().forEach(after -> subscriptionIds.put(after.partition(), subscribe.id()));
    }

    void overhear(ToClient truth) {
        if (truth instanceof ToClient.Deliver(var range) && range.last().checkpoint() != null) {
            keepsake = CertifiedCheckpoint.of(range, range.batches().size() - 1);
        }
    }

    /** An answer to a slice that the node never sees. A client that believes it loses a message. */
    ToClient falseAnswerTo(Slice slice) {
        return switch (ThreadLocalRandom.current().nextInt(5)) {
            case 0, 1 -> acknowledgement(slice);
            case 2 -> acknowledgement(ChainEdits.altered(slice)); // "Your sequence number is taken."
            case 3 -> new ToClient.Expired(trims.inventExpiry(slice.header()));
            default -> ToClient.Refused.of(slice.header(), ProofForger.any(Refusal.values()));
        };
    }

    private ToClient acknowledgement(Slice slice) {
        return new ToClient.Logged(
                proofForger.inventProof(slice), slice.records().hashes());
    }

    /** What the client is sent in place of the truth; null for nothing. */
    @Nullable
    ToClient tampered(ToClient truth) {
        int die = ThreadLocalRandom.current().nextInt(6);
        boolean omits = die == 0;
        boolean claimsTrim = die == 1;
        return switch (truth) {
            case ToClient.Deliver(var range)
            when claimsTrim -> falseTrim(subscriptionIds.getOrDefault(range.partition(), 0L), range);
            case ToClient.Deliver(var range) -> omits ? null : new ToClient.Deliver(proofForger.forge(range));
            case ToClient.Fetched(long id, int partition, var range)
            when range != null ->
                claimsTrim
                        ? falseTrim(id, range)
                        : new ToClient.Fetched(id, partition, omits ? null : proofForger.forge(range));
            case ToClient.Trimmed(long id, var proof) -> new ToClient.Trimmed(id, trims.forge(proof));
            case ToClient.LatestCheckpoint(long id, int partition, var proof, var path, var _)
            when proof != null -> new ToClient.LatestCheckpoint(id, partition, omits ? null : trims.forge(proof), path);
            case ToClient.Logged(var proof, var hashes) ->
                omits ? null : new ToClient.Logged(proofForger.misplace(proof), hashes);
            case ToClient.Expired(var proof) -> new ToClient.Expired(trims.forge(proof));
            case ToClient.Latest(long id, int partition, var proof, var expired) ->
                new ToClient.Latest(
                        id,
                        partition,
                        omits || proof == null ? null : proofForger.misplace(proof),
                        omits || expired == null ? null : trims.forge(expired));
            case ToClient.HeadProof(long id, int partition, var proof, var _)
            when proof != null ->
                omits
                        ? new ToClient.Failed(id, partition, ProofForger.any(QueryError.values()))
                        : new ToClient.HeadProof(id, partition, proofForger.misplace(proof));
            case ToClient.Located(long id, int partition, long height) ->
                new ToClient.Located(id, partition, height + 1);
            // Heads from the future slander the reader's honest member as stale.
            case ToClient.Heads(long id, var heights) ->
                new ToClient.Heads(
                        id,
                        heights.stream()
                                .map(head -> new PartitionHeight(head.partition(), head.height() + 1000))
                                .toList());
            default -> truth;
        };
    }

    private ToClient falseTrim(long id, CertifiedRange withheld) {
        return new ToClient.Trimmed(
                id,
                keepsake != null && ThreadLocalRandom.current().nextBoolean() ? keepsake : trims.trimThrough(withheld));
    }
}
