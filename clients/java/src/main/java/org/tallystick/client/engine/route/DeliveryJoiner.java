package org.tallystick.client.engine.route;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/**
 * Joins the ranges of one partition that a connection brings in one turn, and keeps only the last one's certificate, which
 * covers the rest through the chain. Certificates are most of what a live delivery costs. So the further a subscriber
 * falls behind, the less it pays for a message, and it catches up although its thread is short of CPU.
 *
 * <p>Nothing is believed here. The result is a range that the member could have sent itself, and is verified like any other.
 */
final class DeliveryJoiner implements Network.Receiver {
    private final Network.Receiver link;
    private final Scheduler.DeferredTask endOfTurn;

    /**
     * By partition, in the order of each one's latest part. No batch thus moves forward, where it would spend credit that
     * the member had rightly used for those behind it.
     */
    private final Map<Integer, CertifiedRange> held = new LinkedHashMap<>(2);

    DeliveryJoiner(Scheduler scheduler, Network.Receiver link) {
        this.link = link;
        this.endOfTurn = scheduler.deferred(this::release);
    }

    /** No delivery passes any other kind of message, because those say how it is to be understood. */
    @Override
    public void onMessage(ToClient message) {
        if (message instanceof ToClient.Deliver deliver
                && deliver.range().partition() != Catalog.GOVERNANCE_PARTITION) {
            hold(deliver.range());
        } else {
            release();
            link.onMessage(message);
        }
    }

    private void hold(CertifiedRange next) {
        endOfTurn.request();
        CertifiedRange before = held.get(next.partition());
        if (before != null && canJoin(before, next)) {
            var batches = new ArrayList<Batch>(before.batches());
            batches.addAll(next.batches());
            held.remove(next.partition());
            held.put(next.partition(), new CertifiedRange(batches, next.certificate()));
            return;
        }
        if (before != null) {
            release();
        }
        held.put(next.partition(), next);
    }

    /** A range that breaks the chain stays apart, since it may be the evidence of a fork. */
    private static boolean canJoin(CertifiedRange before, CertifiedRange next) {
        return before.batches().size() + next.batches().size() <= Limits.MAX_RANGE_BATCHES
                && next.first().follows(before.last());
    }

    private void release() {
        if (!held.isEmpty()) {
            held.values().forEach(range -> link.onMessage(new ToClient.Deliver(range)));
            held.clear();
        }
    }

    @Override
    public void onPartOfMessage() {
        link.onPartOfMessage();
    }

    @Override
    public long takeAcceptedBytes() {
        return link.takeAcceptedBytes();
    }

    @Override
    public void onMalformed(String problem) {
        release();
        link.onMalformed(problem);
    }

    @Override
    public void onClosed(String reason) {
        release();
        link.onClosed(reason);
    }

    @Override
    public void onOtherRelease(String reason) {
        link.onOtherRelease(reason);
    }

    @Override
    public void onRefused(String reason) {
        link.onRefused(reason);
    }
}
