package org.tallystick.ledger.governance;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a change would do to the catalog at one moment, and whose consent that takes. Only the catalog can carry it out. */
public final class ChangeEffect {
    private final @Nullable String objection;
    private final @Nullable String ownAffairOf;
    private final List<Difference> differences;
    private final Runnable action;

    private ChangeEffect(
            @Nullable String objection, @Nullable String ownAffairOf, List<Difference> differences, Runnable action) {
        this.objection = objection;
        this.ownAffairOf = ownAffairOf;
        this.differences = List.copyOf(differences);
        this.action = action;
    }

    static ChangeEffect impossible(String objection) {
        return new ChangeEffect(objection, null, List.of(), () -> {});
    }

    /** @param ownAffairOf the member that may do this alone, or null if it takes a quorum */
    static ChangeEffect of(@Nullable String ownAffairOf, List<Difference> differences, Runnable action) {
        return new ChangeEffect(null, ownAffairOf, differences, action);
    }

    /** Why no number of votes can bring it about, as part of a sentence. */
    public @Nullable String objection() {
        return objection;
    }

    /** The member whose approval is enough. A quorum's always is. */
    public @Nullable String ownAffairOf() {
        return ownAffairOf;
    }

    public List<Difference> differences() {
        return differences;
    }

    void carryOut() {
        action.run();
    }
}
