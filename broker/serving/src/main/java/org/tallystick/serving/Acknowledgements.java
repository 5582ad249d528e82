package org.tallystick.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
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
        countsByHash[slotOf(publisher)]++;
    }

    void remove(PublisherId publisher, Session session) {
        sessions.computeIfPresent(publisher, (_, known) -> {
            known.remove(session);
            return known.isEmpty() ? null : known;
        });
        countsByHash[slotOf(publisher)]--;
    }

    private int slotOf(PublisherId publisher) {
        return slotOf(publisher.rowKey().idHigh());
    }

    private int slotOf(long rowHash) {
        return Long.hashCode(rowHash) & (countsByHash.length - 1);
    }

    List<Session> sessionsOf(PublisherId publisher) {
        return sessions.getOrDefault(publisher, List.of());
    }

    /** The certificate shows that a quorum has the batch on disk (P1), so this node's own disk need not be awaited. */
    void onCertified(TurnOutput turn) {
        for (int i = 0; i < turn.batchCount && !sessions.isEmpty(); i++) {
            Batch batch = turn.batches[i];
            for (int slice = 0; slice < batch.sliceCount(); slice++) {
                if (countsByHash[slotOf(batch.slice(slice).rowHash())] > 0) {
                    acknowledge(turn.announcementOf(i), batch, slice);
                }
            }
        }
    }

    private void acknowledge(Announcement announcement, Batch batch, int slice) {
        List<Session> waiting = sessions.get(batch.slice(slice).publisher());
        if (waiting != null) {
            var logged =
                    ToClient.Logged.of(announcement.range(), (int) (batch.height() - announcement.firstHeight), slice);
            for (int i = 0; i < waiting.size(); i++) {
                waiting.get(i).acknowledge(batch.slice(slice), logged);
            }
            recent.add(logged.proof());
            servingCounters.slicesAcknowledged.increment();
        }
    }
}
