package org.tallystick.bench.broker.tallystick;

import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;

/** Logs why clients left which member, as one line a second for each member and reason, however many clients move. */
final class MoveLog implements MemberListener {
    private record Cause(int member, MemberChange.Reason reason) {}

    private final Map<Cause, Integer> counts = new ConcurrentHashMap<>();

    @Override
    public void onLeft(MemberChange change) {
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
