package org.tallystick.bench.broker.tallystick;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.tallystick.bench.broker.MemberUse;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.ledger.wire.Standing;

/** Records which member each client uses. It also logs why clients left which member, as one line a second for each member and reason, however many clients move. */
final class MoveLog {
    private record Cause(int member, MemberChange.Reason reason) {}

    private final Map<Cause, Integer> counts = new ConcurrentHashMap<>();

    private final Queue<MemberUse> uses = new ConcurrentLinkedQueue<>();

    MemberListener of(String client) {
        return new MemberListener() {
            @Override
            public void onLeft(MemberChange change) {
                log(change);
            }

            @Override
            public void onUsing(int group, int member, Standing standing) {
                uses.add(new MemberUse(client, group, member, System.nanoTime() / 1000));
            }
        };
    }

    List<MemberUse> uses() {
        return List.copyOf(uses);
    }

    private void log(MemberChange change) {
        var cause = new Cause(change.member(), change.reason());
        if (counts.merge(cause, 1, Integer::sum) == 1) {
            Instant first = Instant.now();
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                    .execute(() -> System.err.printf(
                            "%s %d clients left member %d (%s), the first because: %s%n",
                            first, counts.remove(cause), cause.member, cause.reason, change.detail()));
        }
    }
}
