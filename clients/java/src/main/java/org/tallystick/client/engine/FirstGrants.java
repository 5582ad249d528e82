package org.tallystick.client.engine;

import static org.tallystick.client.engine.time.ClientTimings.FIRST_PAUSE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.RETRY_MICROS;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.metadata.KeyErrand;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.KeyGrant;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;

/** An app holds no secret with which to write a new topic's first grant. So it has a node of its own member do that. */
final class FirstGrants {
    private final Scheduler scheduler;
    private final Routes routes;
    private final KeyHolder holder;

    FirstGrants(Scheduler scheduler, Routes routes, KeyHolder holder) {
        this.scheduler = scheduler;
        this.routes = routes;
        this.holder = holder;
    }

    /**
     * Asks each node once. An answer counts however late it comes, so a slow line is no obstacle.
     *
     * @param topic the ID of its first partition, or 0 to ask only whether a node could write one
     * @param written is completed with the answer
     */
    CompletableFuture<Void> ask(
            Roster roster, int topic, AppSet readers, CompletableFuture<Optional<KeyGrant>> written) {
        if (written.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        String member = holder.judge.member();
        List<KeyErrand.Keeper> ownNodes = IntStream.range(0, roster.groups().size())
                .mapToObj(group -> new KeyErrand.Keeper(
                        routes.main(group), roster.memberNames().indexOf(member), member))
                .toList();
        return KeyErrand.run(
                scheduler,
                (topic == 0 ? "Nothing was created." : "The topic has no key yet, so create it again.")
                        + " An encrypted topic gets its first key from a node of its owner.",
                ownNodes,
                id -> holder.askForFirstGrant(id, topic, readers),
                answer -> {
                    if (answer instanceof ToClient.WrittenGrant grant && (topic == 0) == (grant.grant() == null)) {
                        written.complete(Optional.ofNullable(grant.grant()));
                    }
                    return written.isDone();
                });
    }

    /** The nodes may have yet to hear of the topic, or of a reader's key. */
    CompletableFuture<Void> untilANodeHelps(Supplier<CompletableFuture<Void>> attempt) {
        return retry(attempt, routes.requestDeadline(), FIRST_PAUSE_MICROS);
    }

    private CompletableFuture<Void> retry(
            Supplier<CompletableFuture<Void>> attempt, long deadlineMicros, long pauseMicros) {
        return attempt.get().exceptionallyCompose(thrown -> {
            Throwable error = thrown instanceof ClientException ? thrown : thrown.getCause();
            if (!(error instanceof ClientException failure)
                    || failure.failure() != Failure.UNAVAILABLE
                    || scheduler.now() >= deadlineMicros
                    || routes.main(GroupTree.ROOT).isOffline()) {
                return CompletableFuture.failedFuture(thrown);
            }
            var paused = new CompletableFuture<Void>();
            scheduler.alarm(() -> paused.complete(null)).setIn(scheduler.jittered(pauseMicros));
            return paused.thenCompose(none -> retry(attempt, deadlineMicros, Math.min(2 * pauseMicros, RETRY_MICROS)));
        });
    }
}
