package org.tallystick.adversary.lies;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.adversary.Fault;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.Problem;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Censors, tampers and feigns staleness on one client's connection. */
public final class ClientLies {
    private final Liar liar;
    private final Forger forger;
    private final Consumer<ToClient> client;
    private final Map<Integer, Long> heightsShown = new HashMap<>();
    private final Map<Integer, CertifiedHeader> proofsShown = new HashMap<>();
    private boolean hasWithheld;

    /** @param client sends to the client, past these lies */
    public ClientLies(Liar liar, Consumer<ToClient> client) {
        this.liar = liar;
        this.forger = new Forger(liar);
        this.client = client;
    }

    /**
     * True once the lies are over, if they left a hole in what this connection was sent. The honest node inside knows
     * nothing of the hole, so the connection must be closed for the member to be honest again.
     */
    public synchronized boolean needsFreshStart() {
        return hasWithheld
                && !liar.switches().isOn(Fault.TAMPER)
                && !liar.switches().isOn(Fault.STALE);
    }

    /** What the node is shown in place of a client's request; null for nothing. */
    public synchronized @Nullable ToNode onRequest(ToNode request) {
        if (request instanceof ToNode.Subscribe subscribe) {
            subscribe.after().forEach(this::remember);
        }
        if (!(request instanceof ToNode.Publish publish)) {
            return request;
        }
        List<Submission> kept = liar.uncensored(publish.submissions());
        if (liar.switches().isOn(Fault.TAMPER)) {
            kept = kept.stream().filter(slice -> !answerFalsely(slice.slice())).toList();
        }
        if (kept.size() == publish.submissions().size()) {
            return request;
        }
        return kept.isEmpty() ? null : new ToNode.Publish(kept);
    }

    /** What the client is sent in place of the node's answer; null for nothing. */
    public synchronized @Nullable ToClient onAnswer(ToClient truth) {
        ToClient told = truth;
        if (liar.switches().isOn(Fault.STALE)) {
            told = counted(Fault.STALE, told, withoutNews(told));
        } else {
            remember(truth);
        }
        if (told != null
                && liar.switches().isOn(Fault.TAMPER)
                && ThreadLocalRandom.current().nextBoolean()) {
            told = counted(Fault.TAMPER, told, tampered(told));
        }
        return told;
    }

    private @Nullable ToClient counted(Fault fault, ToClient truth, @Nullable ToClient told) {
        if (!truth.equals(told)) {
            liar.switches().fire(fault, 1);
            hasWithheld |= truth instanceof ToClient.Deliver;
        }
        return told;
    }

    /** Half of the time, answers a slice without passing it on: a client that believes the answer loses a message. */
    private boolean answerFalsely(Slice slice) {
        switch (ThreadLocalRandom.current().nextInt(8)) {
            case 0, 1 -> client.accept(acknowledgement(slice));
            case 2 -> client.accept(acknowledgement(Chains.altered(slice))); // "Your sequence number is taken."
            case 3 -> client.accept(ToClient.Refused.of(slice.header(), Forger.any(Refusal.values())));
            default -> {
                return false;
            }
        }
        liar.switches().fire(Fault.TAMPER, 1);
        return true;
    }

    private ToClient acknowledgement(Slice slice) {
        return new ToClient.Logged(forger.inventProof(slice), slice.records().hashes());
    }

    private @Nullable ToClient tampered(ToClient truth) {
        boolean isRare = ThreadLocalRandom.current().nextInt(6) == 0;
        return switch (truth) {
            case ToClient.Deliver(var range) -> isRare ? null : new ToClient.Deliver(forger.forge(range));
            case ToClient.Logged(var proof, var hashes) ->
                isRare ? null : new ToClient.Logged(forger.misplace(proof), hashes);
            case ToClient.Latest(long id, int partition, var proof, var _)
            when proof != null -> new ToClient.Latest(id, partition, isRare ? null : forger.misplace(proof));
            case ToClient.HeadProof(long id, int partition, var proof)
            when proof != null ->
                isRare
                        ? new ToClient.Failed(id, partition, Forger.any(Problem.values()))
                        : new ToClient.HeadProof(id, partition, forger.misplace(proof));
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

    private @Nullable ToClient withoutNews(ToClient truth) {
        return switch (truth) {
            case ToClient.Deliver _ -> null;
            case ToClient.Heads(long id, var heights) ->
                new ToClient.Heads(id, heights.stream().map(this::asShownBefore).toList());
            case ToClient.HeadProof(long id, int partition, var _) ->
                new ToClient.HeadProof(id, partition, proofsShown.get(partition));
            case ToClient.Located(long id, int partition, long height)
            when height > heightsShown.getOrDefault(partition, 0L) -> new ToClient.Located(id, partition, 0);
            case ToClient.Latest(long id, int partition, var _, var _) -> new ToClient.Latest(id, partition, null);
            default -> truth;
        };
    }

    /** It never shows less than this client has already been shown, which would give it away. */
    private PartitionHeight asShownBefore(PartitionHeight head) {
        return new PartitionHeight(head.partition(), heightsShown.getOrDefault(head.partition(), 0L));
    }

    private void remember(ToClient shown) {
        switch (shown) {
            case ToClient.Deliver(var range) ->
                remember(new PartitionHeight(range.partition(), range.last().height()));
            case ToClient.Heads heads -> heads.heights().forEach(this::remember);
            case ToClient.HeadProof(long _, int partition, var proof)
            when proof != null -> proofsShown.put(partition, proof);
            default -> {}
        }
    }

    private void remember(PartitionHeight head) {
        heightsShown.merge(head.partition(), head.height(), Math::max);
    }
}
