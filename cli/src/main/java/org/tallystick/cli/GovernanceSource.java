package org.tallystick.cli;

import java.time.Clock;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.GroupTree;

/** The verified governance log. */
sealed interface GovernanceSource extends AutoCloseable {
    String DOUBT = "Too few members answered to be sure that there are no newer decisions.";

    /** The function must not keep the catalog. */
    <T> QueryResult<T> query(Function<Catalog, T> reader);

    default <T> T read(Function<Catalog, T> reader) {
        return valueOf(query(reader));
    }

    Governance online();

    /** By which to show decisions. Without a quorum's date it is 0, so that the log's last certified time decides what has expired. */
    long dateMillis();

    /** From which a new proposal is open. One can be signed without a quorum, and has only this machine's clock to go by then. */
    default long signingDateMillis() {
        return dateMillis();
    }

    @Override
    void close();

    record Online(TallyClient client) implements GovernanceSource {
        @Override
        public <T> QueryResult<T> query(Function<Catalog, T> reader) {
            QueryResult<CompletableFuture<T>> result = client.governance()
                    .read(catalog -> CompletableFuture.completedFuture(catalog).thenApply(reader))
                    .join();
            CompletableFuture<T> value = result.value();
            if (result.possiblyStale()
                    && value.isCompletedExceptionally()
                    && value.exceptionNow() instanceof CommandException denial) {
                throw new CommandException(denial.getMessage() + " " + DOUBT);
            }
            return new QueryResult<>(value.join(), result.possiblyStale());
        }

        @Override
        public long dateMillis() {
            return quorumsClock().map(Clock::millis).orElse(0L);
        }

        @Override
        public long signingDateMillis() {
            return quorumsClock().map(Clock::millis).orElseGet(() -> {
                Instant now = Instant.now();
                System.err.println(
                        "No quorum of members said what time it is, so the proposal is dated by this machine's"
                                + " clock, which says " + now + ".");
                return now.toEpochMilli();
            });
        }

        /** A round of questions is short. It is worth repeating only if a quorum is there to confirm the log. */
        private Optional<Clock> quorumsClock() {
            QueryResult<Clock> first = client.governance().clock(GroupTree.ROOT).join();
            if (!first.possiblyStale()) {
                return Optional.of(first.value());
            }
            return query(Catalog::head).possiblyStale()
                    ? Optional.empty()
                    : client.governance()
                            .confirmedClock(GroupTree.ROOT)
                            .handle((clock, _) -> Optional.ofNullable(clock))
                            .join();
        }

        @Override
        public Governance online() {
            return client.governance();
        }

        @Override
        public void close() {
            client.close();
        }
    }

    record Copy(Catalog catalog) implements GovernanceSource {
        @Override
        public <T> QueryResult<T> query(Function<Catalog, T> reader) {
            return new QueryResult<>(reader.apply(catalog), false);
        }

        @Override
        public Governance online() {
            throw new CommandException(
                    "Nothing was done. With --history there is no network: save what you sign with --out FILE,"
                            + " and give it to `tally proposal submit` on a machine that has one.");
        }

        @Override
        public long dateMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public void close() {}
    }

    /** For a command that has shown the decisions. A script sees only its exit code. */
    static void failIfInDoubt(boolean isPossiblyStale) {
        if (isPossiblyStale) {
            throw new CommandException(DOUBT + " Check `tally status`, then try again.");
        }
    }

    /** For a command whose next step the nodes will judge by their own log. */
    static <T> T valueOf(QueryResult<T> result) {
        if (result.possiblyStale()) {
            System.err.println(DOUBT);
        }
        return result.value();
    }
}
