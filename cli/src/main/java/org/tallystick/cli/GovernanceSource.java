package org.tallystick.cli;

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

    /** By the members' clocks, if a quorum can be asked. */
    long dateMillis();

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
            return client.governance().clock(GroupTree.ROOT).join().value().millis();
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
