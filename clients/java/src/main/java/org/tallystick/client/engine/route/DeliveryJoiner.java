package org.tallystick.client.engine.route;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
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
    private static final int NOT_HELD = -1;

    private final Network.Receiver link;
    private final Scheduler.DeferredTask endOfTurn;

    /**
     * In the order of each one's latest part, with null where an earlier part was. No batch thus moves forward, where it would spend
     * credit that the member had rightly used for those behind it. The list is made anew, as stores into an old one burden the collector.
     */
    private List<ToClient.@Nullable Deliver> held = List.of();

    /** By partition, the place in that list. Most links never bring a delivery. */
    private @Nullable Int2IntHashMap places;

    DeliveryJoiner(Scheduler scheduler, Network.Receiver link) {
        this.link = link;
        this.endOfTurn = scheduler.deferred(this::release);
    }

    /** No delivery passes any other kind of message, because those say how it is to be understood. */
    @Override
    public void onMessage(ToClient message) {
        if (message instanceof ToClient.Deliver deliver
                && deliver.range().partition() != Catalog.GOVERNANCE_PARTITION) {
            hold(deliver);
        } else {
            release();
            link.onMessage(message);
        }
    }

    private void hold(ToClient.Deliver delivery) {
        CertifiedRange next = delivery.range();
        int place = held.isEmpty() ? NOT_HELD : places().get(next.partition());
        if (place == NOT_HELD) {
            append(delivery);
            return;
        }
        CertifiedRange before = Objects.requireNonNull(held.get(place)).range();
        if (canJoin(before, next)) {
            var batches = new ArrayList<Batch>(before.batches());
            batches.addAll(next.batches());
            held.set(place, null);
            append(new ToClient.Deliver(new CertifiedRange(batches, next.certificate())));
        } else {
            release();
            append(delivery);
        }
    }

    private void append(ToClient.Deliver delivery) {
        if (held.isEmpty()) {
            held = new ArrayList<>();
            endOfTurn.request();
        }
        places().put(delivery.range().partition(), held.size());
        held.add(delivery);
    }

    private Int2IntHashMap places() {
        if (places == null) {
            places = new Int2IntHashMap(NOT_HELD);
        }
        return places;
    }

    /** A range that breaks the chain stays apart, since it may be the evidence of a fork. */
    private static boolean canJoin(CertifiedRange before, CertifiedRange next) {
        return before.batches().size() + next.batches().size() <= Limits.MAX_RANGE_BATCHES
                && next.first().follows(before.last());
    }

    private void release() {
        if (held.isEmpty()) {
            return;
        }
        List<ToClient.@Nullable Deliver> due = held;
        held = List.of();
        for (ToClient.Deliver delivery : due) {
            if (delivery != null) {
                places().remove(delivery.range().partition());
            }
        }
        for (ToClient.Deliver delivery : due) {
            if (delivery != null) {
                link.onMessage(delivery);
            }
        }
    }

    @Override
    public void onPartOfMessage() {
        link.onPartOfMessage();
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
    public void onRefused(String reason) {
        link.onRefused(reason);
    }
}
