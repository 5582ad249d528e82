package org.tallystick.cli;

import java.util.function.Function;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.governance.Catalog;

/** The verified governance log. */
sealed interface GovernanceSource extends AutoCloseable {
    /** The function must not keep the catalog. */
    <T> T read(Function<Catalog, T> reader);

    Governance online();

    @Override
    void close();

    record Online(TallyClient client) implements GovernanceSource {
        @Override
        public <T> T read(Function<Catalog, T> reader) {
            return valueOf(client.governance().read(reader).join());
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
        public <T> T read(Function<Catalog, T> reader) {
            return reader.apply(catalog);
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

    static <T> T valueOf(QueryResult<T> result) {
        if (result.possiblyStale()) {
            System.err.println("Too few members answered to be sure that there are no newer decisions.");
        }
        return result.value();
    }
}
