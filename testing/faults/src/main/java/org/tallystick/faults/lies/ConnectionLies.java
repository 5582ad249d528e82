package org.tallystick.faults.lies;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.faults.Fault;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Censors, tampers and feigns staleness on one client's connection. */
public final class ConnectionLies {
    private final LyingMember lyingMember;
    private final Tamperer tamperer;
    private final StaleReplica stale = new StaleReplica();
    private final Consumer<ToClient> client;
    private boolean hasWithheld;

    /** @param client sends to the client, past these lies */
    public ConnectionLies(LyingMember lyingMember, Consumer<ToClient> client) {
        this.lyingMember = lyingMember;
        this.tamperer = new Tamperer(lyingMember);
        this.client = client;
    }

    /**
     * True once the lies are over, if they left a hole in what this connection was sent. The honest node inside knows
     * nothing of the hole, so the connection must be closed for the member to be honest again.
     */
    public synchronized boolean needsFreshStart() {
        return hasWithheld
                && !lyingMember.switches().isOn(Fault.TAMPER)
                && !lyingMember.switches().isOn(Fault.STALE);
    }

    /** What the node is shown in place of a client's request; null for nothing. */
    public synchronized @Nullable ToNode onRequest(ToNode request) {
        if (request instanceof ToNode.Subscribe subscribe) {
            subscribe.after().forEach(stale::remember);
            tamperer.overhear(subscribe);
        }
        if (!(request instanceof ToNode.Publish publish)) {
            return request;
        }
        List<Submission> kept = lyingMember.uncensored(publish.submissions());
        if (lyingMember.switches().isOn(Fault.TAMPER)) {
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
        if (lyingMember.switches().isOn(Fault.STALE)) {
            told = counted(Fault.STALE, told, stale.withoutNews(told));
        } else {
            stale.remember(truth);
        }
        tamperer.overhear(truth);
        if (told != null
                && lyingMember.switches().isOn(Fault.TAMPER)
                && ThreadLocalRandom.current().nextBoolean()) {
            told = counted(Fault.TAMPER, told, tamperer.tampered(told));
        }
        return told;
    }

    private @Nullable ToClient counted(Fault fault, ToClient truth, @Nullable ToClient told) {
        if (!truth.equals(told)) {
            lyingMember.switches().fire(fault, 1);
            hasWithheld |= truth instanceof ToClient.Deliver;
        }
        return told;
    }

    /** Half of the time, answers a slice without passing it on. */
    private boolean answerFalsely(Slice slice) {
        boolean isSwallowed = ThreadLocalRandom.current().nextBoolean();
        if (isSwallowed) {
            client.accept(tamperer.falseAnswerTo(slice));
            lyingMember.switches().fire(Fault.TAMPER, 1);
        }
        return isSwallowed;
    }
}
