package org.tallystick.ledger.trust;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;

/** The newest roster that one node or client has proof of. It only moves forwards. Thread-safe. */
public final class LatestRoster implements Supplier<Roster> {
    private final Consumer<Roster> beforeNewEpoch;
    private volatile Roster roster;

    public LatestRoster(Roster first) {
        this(first, next -> {});
    }

    /** @param beforeNewEpoch is given the roster before anybody else can act on it, so that it can store it */
    public LatestRoster(Roster first, Consumer<Roster> beforeNewEpoch) {
        this.roster = first;
        this.beforeNewEpoch = beforeNewEpoch;
    }

    @Override
    public Roster get() {
        return roster;
    }

    /** For a link from anybody. */
    public void learn(EpochProof link) throws InvalidProofException {
        learn(link.extend(roster));
    }

    /** For a roster that the caller has verified. */
    public synchronized void learn(Roster other) {
        Roster merged = roster.mergedWith(other);
        if (merged.epoch() > roster.epoch()) {
            beforeNewEpoch.accept(merged);
        }
        roster = merged;
    }
}
