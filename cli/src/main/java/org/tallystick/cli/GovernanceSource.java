package org.tallystick.cli;

import java.util.function.Function;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.governance.Catalog;

/** The verified governance log. */
sealed interface GovernanceSource extends AutoCloseable {
    /** The function must not keep the catalog. */
    <T> QueryResult<T> query(Function<Catalog, T> reader);

    default <T> T read(Function<Catalog, T> reader) {
        return valueOf(query(reader));
    }

    Governance online();

    @Override
    void close();

    record Online(TallyClient client) implements GovernanceSource {
        @Override
        public <T> QueryResult<T> query(Function<Catalog, T> reader) {
            return client.governance().read(reader).join();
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
        public void close() {}
    }

    /** For a command that has shown the decisions. A script sees only its exit code. */
    static void failIfInDoubt(boolean isPossiblyStale) {
        if (isPossiblyStale) {
            throw new CommandException(
                    "Too few members answered to be sure that there are no newer decisions. Check `tally status`, then try again.");
        }
    }

    /** For a command whose next step the nodes will judge by their own log. */
    static <T> T valueOf(QueryResult<T> result) {
        if (result.possiblyStale()) {
            System.err.println("Too few members answered to be sure that there are no newer decisions.");
        }
        return result.value();
    }
}
