package org.tallystick.node.mirror;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.tallystick.cold.BucketReader;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.ConfigException;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToNode;

/** The cold history of the member that issued the mirror's profile. */
public final class ColdSource implements MirrorSource {
    private final ObjectStore store;
    private final BucketReader bucket;

    /** @throws ConfigException if the store has none */
    public ColdSource(MirrorConfig config) throws IOException {
        store = Objects.requireNonNull(config.store()).get();
        ClientProfile profile = config.profile();
        Roster roster = profile.roster();
        int member = profile.credential().app().member();
        bucket = new BucketReader(
                store, roster.exchange(), member, Runtime.getRuntime().maxMemory() / 8, System::nanoTime);
        try {
            if (!bucket.holdsAnything(roster.groups().size())) {
                throw new ConfigException("The " + store + " holds no history of " + roster.memberName(member)
                        + " in this exchange. A mirror serves the store of the member that issued its profile. Give it the store from"
                        + " that member's node.json, and start it once a node has uploaded something.");
            }
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    @Override
    public List<byte[]> answer(ToNode.Fetch fetch, int group, long governanceHeight, Retention retention)
            throws IOException {
        // A store keeps what has expired until the node's next audit, and need not show what a limit by size has
        // dropped.
        long surelyKeptMillis = retention.bytes() == Retention.UNLIMITED ? retention.millis() : retention.leastMillis();
        return surelyKeptMillis == 0
                ? List.of()
                : bucket.answer(fetch, group, governanceHeight, System.currentTimeMillis() - surelyKeptMillis);
    }

    @Override
    public void close() {
        store.close();
    }
}
