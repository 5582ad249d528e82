package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * What is known of the recoveries before the one that is being planned. With false bases, or with none, a plan would pass off what
 * was lost as kept (P2). An account is <i>proven</i> if the signer has it from a plan that it knows to be enacted. Otherwise it takes a
 * quorum of authority keys in use, or f + 1 reports. Failing all that, one that retired keys have signed is the best guess.
 */
final class EarlierRecoveries {
    private final Roster roster;
    private final int group;
    private final int number;
    private final Map<Integer, RecoveryBases> stated = new TreeMap<>();
    private final List<RecoveryBases> approved = new ArrayList<>();
    private final List<RecoveryBases> signed = new ArrayList<>();
    private final List<RecoveryBases> signedWithRetiredKeys = new ArrayList<>();

    EarlierRecoveries(Roster roster, int group, int number) {
        this.roster = roster;
        this.group = group;
        this.number = number;
    }

    void add(NodeReport report) {
        stated.put(report.member(), report.enacted());
        if (report.approved() != null) {
            add(new SignedRecovery(report.approved(), report.enacted()));
        }
    }

    void add(SignedRecovery shown) {
        if (shown.signersInUse(roster, group) >= roster.group(group).quorum()) {
            signed.add(shown.bases());
        } else if (shown.wasSignedByAQuorum(roster, group)) {
            signedWithRetiredKeys.add(shown.bases());
        }
    }

    void addApproved(RecoveryBases bases) {
        approved.add(bases);
    }

    /** By number, the bases of each recovery that has one best account. There is no plan that rests on a recovery with two. */
    Map<Long, RecoveryBases> undisputed() {
        var undisputed = new TreeMap<Long, RecoveryBases>();
        for (long recovery = 1; recovery < number; recovery++) {
            List<RecoveryBases> best = bestOf(recovery);
            if (best.size() == 1) {
                undisputed.put(recovery, best.getFirst());
            }
        }
        return undisputed;
    }

    /**
     * The recoveries in whose views these bases lie, and so on back, as far as they are known and there is room.
     *
     * @param unsettled is told the number of each that is left out, or is only a guess
     */
    List<RecoveryBases> behind(List<RecoveryBases.Base> bases, LongConsumer unsettled) throws InvalidProofException {
        var earlier = new ArrayList<RecoveryBases>();
        var wanted = new TreeSet<Long>();
        bases.forEach(base -> wanted.add(LeaderSchedule.recoveryOf(base.view())));
        int room = RecoveryBases.MAX_BASES;
        for (Long next = wanted.lower((long) number); next != null && next > 0; next = wanted.lower(next)) {
            List<RecoveryBases> best = bestOf(next);
            check(
                    best.size() <= 1,
                    "the reports disagree about what recovery " + next
                            + " kept, so some of them are false. The sides are "
                            + accountsOf(next).values() + ". See docs/guides/recovery.md");
            boolean isTaken = !best.isEmpty() && best.getFirst().weight() <= room;
            if (!isTaken || provenOf(next).isEmpty()) {
                unsettled.accept(next);
            }
            if (isTaken) {
                RecoveryBases found = best.getFirst();
                room -= found.weight();
                earlier.add(found);
                found.bases().forEach(base -> wanted.add(LeaderSchedule.recoveryOf(base.view())));
            }
        }
        return earlier;
    }

    /** Each with the members that give it. */
    private Map<RecoveryBases, List<String>> accountsOf(long recovery) {
        var accounts = new LinkedHashMap<RecoveryBases, List<String>>();
        stated.forEach((member, known) -> known.only(recovery)
                .ifPresent(account -> accounts.computeIfAbsent(account, _ -> new ArrayList<>())
                        .add(roster.memberName(member))));
        return accounts;
    }

    private List<RecoveryBases> bestOf(long recovery) {
        List<RecoveryBases> proven = provenOf(recovery);
        return proven.isEmpty() ? accountsIn(signedWithRetiredKeys, recovery) : proven;
    }

    private List<RecoveryBases> provenOf(long recovery) {
        List<RecoveryBases> known = accountsIn(approved, recovery);
        Stream<RecoveryBases> witnessed = accountsOf(recovery).entrySet().stream()
                .filter(account ->
                        account.getValue().size() > roster.group(group).maxFaulty())
                .map(Map.Entry::getKey);
        Stream<RecoveryBases> shown = Stream.concat(witnessed, accountsIn(signed, recovery).stream());
        return known.isEmpty() ? shown.distinct().toList() : known;
    }

    private static List<RecoveryBases> accountsIn(List<RecoveryBases> plans, long recovery) {
        return plans.stream()
                .flatMap(bases -> bases.only(recovery).stream())
                .distinct()
                .toList();
    }
}
