package org.tallystick.ledger.governance;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;

/** The recoveries that the governance log holds. It takes the authority keys of a quorum in one epoch to add one. */
public final class RecoveryLog {
    private final Map<RecoveryPlan, ApprovedRecovery> byPlan = new LinkedHashMap<>();

    private final Map<RecoveryPlan, Integer> loggedInEpoch = new HashMap<>();

    RecoveryLog() {}

    /** In the order of the log. */
    public List<ApprovedRecovery> all() {
        return List.copyOf(byPlan.values());
    }

    public Optional<ApprovedRecovery> of(RecoveryPlan plan) {
        return Optional.ofNullable(byPlan.get(plan));
    }

    /** The roster's epoch when a listed recovery was logged. If it was signed in an earlier one, thieves of retired keys could have made it. */
    public int epochWhenLogged(RecoveryPlan plan) {
        return Objects.requireNonNull(loggedInEpoch.get(plan));
    }

    /** Returns why the record has no effect, or null if it has one. */
    @Nullable
    String add(ApprovedRecovery recovery, Roster roster) {
        String objection = byPlan.containsKey(recovery.plan())
                ? "the log holds this recovery already"
                : recovery.objectionToListingIn(roster);
        if (objection == null) {
            byPlan.put(recovery.plan(), recovery);
            loggedInEpoch.put(recovery.plan(), roster.epoch());
        }
        return objection;
    }
}
