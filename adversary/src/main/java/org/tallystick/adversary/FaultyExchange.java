package org.tallystick.adversary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;

/** An exchange of node processes on this machine, to which faults can be applied and lifted, also overlapping. Thread-safe. */
public final class FaultyExchange implements AutoCloseable {
    private FaultyExchange() {}

    /** Founds the exchange, starts every member, and returns once all are current. */
    public static FaultyExchange start(ExchangePlan plan) throws IOException, InterruptedException {
        throw new UnsupportedOperationException();
    }

    public Roster roster() {
        throw new UnsupportedOperationException();
    }

    /** The roster as a client at this member's site must use it: the same keys, with addresses that add the delay. */
    public Roster rosterAt(int site) {
        throw new UnsupportedOperationException();
    }

    /** The key with which this member issues credentials. An app's home is the member that issued its credential. */
    public SigningKey authority(int member) {
        throw new UnsupportedOperationException();
    }

    /** Applies a fault, and returns once it is in force. {@code millis} is for those that {@link Fault#takesMillis}. */
    public ActiveFault begin(Fault fault, Collection<Integer> members, long millis) {
        throw new UnsupportedOperationException();
    }

    public ActiveFault begin(Fault fault, Integer... members) {
        return begin(fault, List.of(members), 0);
    }

    /** Empty while the member is down. It changes at each restart. */
    public OptionalLong pid(int member) {
        throw new UnsupportedOperationException();
    }

    public Path dataFolder(int member) {
        throw new UnsupportedOperationException();
    }

    /** Describes each node process that ended without being killed. Any is a bug in the node. */
    public List<String> unexpectedExits() {
        throw new UnsupportedOperationException();
    }

    /** Kills every node. The folder stays. */
    @Override
    public void close() {}
}
