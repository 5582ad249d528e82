package org.tallystick.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.wire.ToClient;

/** Knows where each publisher has published, and tells those connections as soon as a slice of it is certified. */
final class Acknowledgements {
    private final Map<PublisherId, List<Session>> sessions = new HashMap<>();
    /** How many of those publishers' hashes end in each way. It rules out most slices at one glance. */
    private final int[] countsByHash = new int[1 << 14];

    final RecentSlices recent = new RecentSlices();

    private final ServingCounters servingCounters;

    Acknowledgements(ServingCounters servingCounters) {
        this.servingCounters = servingCounters;
    }

    void add(PublisherId publisher, Session session) {
        sessions.computeIfAbsent(publisher, _ -> new ArrayList<>(1)).add(session);
        countsByHash[slotOf(publisher.hashCode())]++;
    }

    void remove(PublisherId publisher, Session session) {
        sessions.computeIfPresent(publisher, (_, known) -> {
            known.remove(session);
            return known.isEmpty() ? null : known;
        });
        countsByHash[slotOf(publisher.hashCode())]--;
    }

    /** False only if nobody here waits for the publisher. It takes a hash as {@link TurnOutput} notes it. */
    boolean mayAwait(int publisherHash) {
        return publisherHash == TurnOutput.SEVERAL_PUBLISHERS
                ? !sessions.isEmpty()
                : countsByHash[slotOf(publisherHash)] > 0;
    }

    private int slotOf(int hash) {
        return (hash ^ hash >>> 16) & (countsByHash.length - 1);
    }

    List<Session> sessionsOf(PublisherId publisher) {
        return sessions.getOrDefault(publisher, List.of());
    }

    /** The certificate shows that a quorum has the batch on disk (P1), so this node's own disk need not be awaited. */
    void onCertified(Announcement announcement) {
        for (int batch = 0; batch < announcement.batches.size(); batch++) {
            List<Slice> slices = announcement.batches.get(batch).slices();
            for (int slice = 0; slice < slices.size(); slice++) {
                List<Session> waiting = sessions.get(slices.get(slice).header().publisher());
                if (waiting != null) {
                    var logged = ToClient.Logged.of(announcement.range(), batch, slice);
                    waiting.forEach(session -> session.acknowledge(logged));
                    recent.add(logged.proof());
                    servingCounters.slicesAcknowledged.increment();
                }
            }
        }
    }
}
