package org.tallystick.ledger.governance;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;

/** The recoveries that the governance log holds. It takes a quorum of authorities to add one. */
public final class RecoveryLog {
    private final Map<RecoveryPlan, ApprovedRecovery> byPlan = new LinkedHashMap<>();

    RecoveryLog() {}

    /** In the order of the log. */
    public List<ApprovedRecovery> all() {
        return List.copyOf(byPlan.values());
    }

    public Optional<ApprovedRecovery> of(RecoveryPlan plan) {
        return Optional.ofNullable(byPlan.get(plan));
    }

    /** Returns why the record has no effect, or null if it has one. */
    @Nullable
    String add(ApprovedRecovery recovery, Roster roster) {
        String objection = byPlan.containsKey(recovery.plan())
                ? "the log holds this recovery already"
                : recovery.objectionIn(roster);
        if (objection == null) {
            byPlan.put(recovery.plan(), recovery);
        }
        return objection;
    }
}
