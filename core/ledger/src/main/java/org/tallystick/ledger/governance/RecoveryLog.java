package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.roster.Roster;

/**
 * The recoveries that the governance log holds. It takes the authority keys of a quorum in one epoch to add one.
 *
 * <p>Any app can log a forged one, and to refute that takes a check for every key that a seat has had. No other record depends on the
 * verdict, so a replay checks no signature, and a record is judged only once somebody asks about its plan (P9).
 */
public final class RecoveryLog {
    /** Of the records of one number that the keys of their time have not all signed, a node judges so many. */
    private static final int MAX_COSTLY_RECORDS = 16;

    private static final class Entry {
        final ApprovedRecovery recovery;
        final Roster whenLogged;
        private @Nullable Boolean isSigned;
        private @Nullable Boolean isByPresentKeys;

        Entry(ApprovedRecovery recovery, Roster whenLogged) {
            this.recovery = recovery;
            this.whenLogged = whenLogged;
        }

        /** By those in use when it was logged, which takes one check for each approval at most. */
        boolean isByPresentKeys() {
            if (isByPresentKeys == null) {
                isByPresentKeys = recovery.objectionIn(whenLogged) == null;
            }
            return isByPresentKeys;
        }

        boolean isSigned() {
            if (isSigned == null) {
                isSigned = recovery.signedIn(whenLogged).isPresent();
            }
            return isSigned;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    RecoveryLog() {}

    /** In the order of the log. */
    public List<ApprovedRecovery> all() {
        return listed(plan -> true).map(entry -> entry.recovery).toList();
    }

    public Optional<ApprovedRecovery> of(RecoveryPlan plan) {
        return listed(plan::equals).map(entry -> entry.recovery).findFirst();
    }

    /** Those of one group with that number, for a replica's thread. Behind many forgeries it may miss one that retired keys have signed. */
    public Stream<ApprovedRecovery> numbered(int group, int number) {
        var found = new LinkedHashMap<RecoveryPlan, ApprovedRecovery>();
        int costly = 0;
        for (Entry entry : entries) {
            RecoveryPlan plan = entry.recovery.plan();
            if (plan.group() == group
                    && plan.number() == number
                    && !found.containsKey(plan)
                    && (entry.isByPresentKeys() || (costly++ < MAX_COSTLY_RECORDS && entry.isSigned()))) {
                found.put(plan, entry.recovery);
            }
        }
        return found.values().stream();
    }

    /** How many records it holds, signed or not. */
    public int records() {
        return entries.size();
    }

    /** The roster's epoch when a listed recovery was logged. If it was signed in an earlier one, thieves of retired keys could have made it. */
    public int epochWhenLogged(RecoveryPlan plan) {
        return listed(plan::equals).findFirst().orElseThrow().whenLogged.epoch();
    }

    /** The first signed record of each such plan. */
    private Stream<Entry> listed(Predicate<RecoveryPlan> isWanted) {
        var found = new HashSet<RecoveryPlan>();
        return entries.stream().filter(entry -> {
            RecoveryPlan plan = entry.recovery.plan();
            return isWanted.test(plan) && !found.contains(plan) && entry.isSigned() && found.add(plan);
        });
    }

    /** Why a next record would have no effect, or null if it would have one. */
    @Nullable
    String objectionTo(ApprovedRecovery recovery, Roster roster) {
        return of(recovery.plan()).isPresent()
                ? "the log holds this recovery already"
                : recovery.objectionToListingIn(roster);
    }

    void add(ApprovedRecovery recovery, Roster roster) {
        if (recovery.namesAQuorumOf(roster)) {
            entries.add(new Entry(recovery, roster));
        }
    }
}
