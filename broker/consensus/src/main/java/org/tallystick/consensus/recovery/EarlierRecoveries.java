package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * What the reports prove of the recoveries before the one that is being planned. False bases would make empty nodes refuse the true
 * log (P8). So an account counts if a quorum of authority keys in use has signed it, or if f + 1 reports give it. Failing any such, retired
 * keys count too, because a plan without the true account would pass off what was lost as kept (P2).
 */
final class EarlierRecoveries {
    private final Roster roster;
    private final int group;
    private final int number;
    private final Map<Integer, RecoveryBases> stated = new TreeMap<>();
    private final List<RecoveryBases> signed = new ArrayList<>();
    private final List<RecoveryBases> signedWithRetiredKeys = new ArrayList<>();

    EarlierRecoveries(Roster roster, int group, int number) {
        this.roster = roster;
        this.group = group;
        this.number = number;
    }

    void add(NodeReport report) {
        stated.put(report.member(), report.enacted());
        if (report.approved() == null) {
            return;
        }
        var shown = new SignedRecovery(report.approved(), report.enacted());
        if (shown.signersInUse(roster, group) >= roster.group(group).quorum()) {
            addSigned(report.enacted());
        } else if (shown.wasSignedByAQuorum(roster, group)) {
            signedWithRetiredKeys.add(report.enacted());
        }
    }

    void addSigned(RecoveryBases bases) {
        signed.add(bases);
    }

    /** By number, the bases of each recovery that has one proven account. There is no plan that rests on a recovery with two. */
    Map<Long, RecoveryBases> undisputed() {
        var undisputed = new TreeMap<Long, RecoveryBases>();
        for (long recovery = 1; recovery < number; recovery++) {
            List<RecoveryBases> proven = provenAmong(accountsOf(recovery));
            if (proven.size() == 1) {
                undisputed.put(recovery, proven.getFirst());
            }
        }
        return undisputed;
    }

    /**
     * The recoveries in whose views these bases lie, and so on back, as far as they are proven and there is room.
     *
     * @param unheeded is told each member that remembers one which nobody proves
     */
    List<RecoveryBases> behind(List<RecoveryBases.Base> bases, IntConsumer unheeded) throws InvalidProofException {
        var earlier = new ArrayList<RecoveryBases>();
        var wanted = new TreeSet<Long>();
        bases.forEach(base -> wanted.add(LeaderSchedule.recoveryOf(base.view())));
        int room = RecoveryBases.MAX_BASES;
        for (Long next = wanted.lower((long) number); next != null && next > 0; next = wanted.lower(next)) {
            Map<RecoveryBases, List<Integer>> accounts = accountsOf(next);
            List<RecoveryBases> proven = provenAmong(accounts);
            check(
                    proven.size() <= 1,
                    "the reports disagree about what recovery " + next
                            + " kept, so some of them are false. The sides are "
                            + accounts.values().stream()
                                    .map(side -> side.stream()
                                            .map(roster::memberName)
                                            .toList())
                                    .toList()
                            + ". See docs/guides/recovery.md");
            if (proven.isEmpty()) {
                accounts.values().forEach(side -> side.forEach(unheeded::accept));
            } else if (proven.getFirst().weight() <= room) {
                RecoveryBases found = proven.getFirst();
                room -= found.weight();
                earlier.add(found);
                found.bases().forEach(base -> wanted.add(LeaderSchedule.recoveryOf(base.view())));
            }
        }
        return earlier;
    }

    /** Each with the members that give it. */
    private Map<RecoveryBases, List<Integer>> accountsOf(long recovery) {
        var accounts = new LinkedHashMap<RecoveryBases, List<Integer>>();
        stated.forEach((member, known) -> known.only(recovery)
                .ifPresent(account -> accounts.computeIfAbsent(account, _ -> new ArrayList<>())
                        .add(member)));
        return accounts;
    }

    private List<RecoveryBases> provenAmong(Map<RecoveryBases, List<Integer>> accounts) {
        List<RecoveryBases> sure = accounts.entrySet().stream()
                .filter(account ->
                        account.getValue().size() > roster.group(group).maxFaulty()
                                || isAmong(signed, account.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        return sure.isEmpty()
                ? accounts.keySet().stream()
                        .filter(account -> isAmong(signedWithRetiredKeys, account))
                        .toList()
                : sure;
    }

    private static boolean isAmong(List<RecoveryBases> plans, RecoveryBases account) {
        return plans.stream().anyMatch(bases -> bases.only(account.number()).equals(Optional.of(account)));
    }
}
