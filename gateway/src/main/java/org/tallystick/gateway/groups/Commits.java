package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.Register;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.Failures;
import org.tallystick.gateway.wire.InOrder;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Limits;

/** Keeps what an app's groups commit in the exchange, a register for each. Only the coordinator's thread calls it. */
final class Commits {
    private static final Logger LOG = LoggerFactory.getLogger(Commits.class);
    private static final String NAMES = "groups";
    private static final int MAX_NAMES = 1000;
    private static final int MAX_OPEN = 2000;
    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** So that a group that never pauses keeps the list of names from expiring. */
    private static final long REOPEN_NANOS = TimeUnit.HOURS.toNanos(12);

    /** Below the time for which Kafka's consumers wait. */
    private static final long TIMEOUT_SECONDS = 5;

    private static final class Open {
        final SavedPositions positions;
        final InOrder order = new InOrder();

        /** A gateway that was frozen may have been replaced just before it took the register over, so it looks again after that. */
        final CompletableFuture<Void> takenOver;

        final long sinceNanos = System.nanoTime();
        long usedAtNanos;
        int unwritten;

        Open(SavedPositions positions, ServingClaim claim) {
            this.positions = positions;
            this.takenOver = positions.save(Map.of()).thenCompose(_ -> claim.confirmed());
        }
    }

    private final App app;
    private final ServingClaim claim;
    private final ScheduledExecutorService thread;
    private final Map<String, Open> open = new HashMap<>();
    private final InOrder naming = new InOrder();

    Commits(App app, ServingClaim claim, ScheduledExecutorService thread) {
        this.app = app;
        this.claim = claim;
        this.thread = thread;
    }

    CompletableFuture<Bookmarks> read(String group) {
        return forConsumers(app.client().savedPositions(group).load());
    }

    CompletableFuture<Void> commit(String group, Map<TopicPartition, Bookmark> bookmarks) {
        if (open.size() >= MAX_OPEN && !open.containsKey(group)) {
            throw new CoordinatorLoadInProgressException("This app has too many active groups.");
        }
        Open own = open.computeIfAbsent(group, _ -> {
            naming.then(() -> remember(group));
            return new Open(app.client().savedPositions(group), claim);
        });
        own.unwritten++;
        return forConsumers(own.order
                .then(() -> own.takenOver.thenApply(_ -> own.positions.save(bookmarks)))
                .thenCompose(saved -> saved)
                .whenCompleteAsync(
                        (_, error) -> {
                            own.unwritten--;
                            own.usedAtNanos = System.nanoTime();
                            if (error != null && open.remove(group, own)) {
                                own.positions.close();
                                if (Failures.is(Failure.OVER_QUOTA, error)) {
                                    // The answer to a commit has no room for a reason.
                                    LOG.warn(
                                            "The group {} of {} cannot commit, as each group name keeps a named ID in the member's registers. {}",
                                            group,
                                            app.name(),
                                            Failures.causeOf(error).getMessage());
                                }
                            }
                        },
                        thread));
    }

    void closeIdle() {
        long now = System.nanoTime();
        open.values().removeIf(own -> {
            boolean isOver =
                    own.unwritten == 0 && (now - own.usedAtNanos > IDLE_NANOS || now - own.sinceNanos > REOPEN_NANOS);
            if (isOver) {
                own.positions.close();
            }
            return isOver;
        });
    }

    /** Those of the groups that committed last. The list serves only to show them. */
    CompletableFuture<List<String>> names() {
        return forConsumers(naming.then(() -> namesIn(app.client().register(NAMES))));
    }

    private static CompletableFuture<List<String>> namesIn(Register register) {
        return register.read()
                .thenApply(saved -> saved.map(bytes ->
                                ByteReader.decode(bytes, in -> in.list(MAX_NAMES, name -> name.string(Limits.KIB))))
                        .orElse(List.of()));
    }

    private CompletableFuture<Void> remember(String group) {
        Register register = app.client().register(NAMES);
        return namesIn(register)
                .thenCompose(known -> {
                    List<String> names = Stream.concat(Stream.of(group), known.stream())
                            .distinct()
                            .limit(MAX_NAMES)
                            .toList();
                    var out = new ByteWriter().u32(names.size());
                    names.forEach(out::string);
                    return register.write(out.toArray());
                })
                .whenComplete((_, _) -> register.close());
    }

    /** Bounds the wait, and turns a failure into one that consumers know in answer to any request about groups. */
    static <T> CompletableFuture<T> forConsumers(CompletableFuture<T> result) {
        return result.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(error -> {
            ApiException cause = Failures.asKafkas(error);
            throw switch (cause) {
                case RetriableException _ -> new CoordinatorNotAvailableException(cause.getMessage());
                case RecordTooLargeException _ -> new InvalidCommitOffsetSizeException(cause.getMessage());
                case PolicyViolationException _, AuthorizationException _ ->
                    new GroupAuthorizationException(cause.getMessage());
                default -> cause;
            };
        });
    }
}
