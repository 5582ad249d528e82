package org.tallystick.cold;

import java.io.IOException;
import java.util.function.Consumer;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.Seal;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.Store;

/** All that an operator gives a node for its cold history. */
public record ColdStore(ObjectStore objects, Seal seal, ColdSettings settings) implements AutoCloseable {
    /** For a tool that works on a stopped node. It changes nothing in the object store. */
    public void serveReadsOf(Store store, Seat seat) {
        store.localLog()
                .readOnFrom(new ColdLog(new NodeBucket(this, seat, new ColdCounters(_ -> {})), store, settings));
    }

    /** The same, but no failure of the store counts as damage. */
    public void serveRecoveryOf(Store store, Seat seat) {
        store.localLog().readOnFrom(new ColdLog(NodeBucket.forARecovery(this, seat), store, settings));
    }

    /** For a recovery, after {@link #serveRecoveryOf}. Open the store anew to see the result. */
    public BackupUpdate updateOf(Store store, Journal journal, Seat seat, Consumer<String> notes) {
        return new BackupUpdate(store, journal, NodeBucket.forARecovery(this, seat), seat, notes);
    }

    public GivenUpSegments givenUpBy(Seat seat) {
        return new GivenUpSegments(NodeBucket.forARecovery(this, seat));
    }

    /** Tries all that the node will do with the store, on an object of its own. It leaves nothing behind. */
    public void probe(Seat seat) throws IOException {
        new NodeBucket(this, seat, new ColdCounters(_ -> {})).probe();
    }

    @Override
    public void close() {
        objects.close();
    }
}
