package org.tallystick.consensus.recovery;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/**
 * What is known of the recoveries before the one that is being planned. With false bases, or with none, a plan would pass off what
 * was lost as kept (P2). An account is <i>proven</i> if the signer has it from a plan that it knows to be enacted. Otherwise it takes a
 * quorum of authority keys in use, or f + 1 reports. Retired keys prove nothing, since they may have leaked.
 */
final class EarlierRecoveries {
    private final Roster roster;
    private final int group;
    private final int number;
    private final Map<Integer, RecoveryBases> stated = new TreeMap<>();
    private final List<RecoveryBases> approved = new ArrayList<>();
    private final List<RecoveryBases> signed = new ArrayList<>();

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
        if (shown.signersInUse(roster, group) >= shown.quorumWithoutRival(roster, group)) {
            signed.add(shown.bases());
        }
    }

    void addApproved(RecoveryBases bases) {
        approved.add(bases);
    }

    /** By number, the bases of each recovery that has one proven account. There is no plan that rests on a recovery with two. */
    Map<Long, RecoveryBases> undisputed() {
        var undisputed = new TreeMap<Long, RecoveryBases>();
        for (long recovery = 1; recovery < number; recovery++) {
            List<RecoveryBases> proven = provenOf(recovery);
            if (proven.size() == 1) {
                undisputed.put(recovery, proven.getFirst());
            }
        }
        return undisputed;
    }

    /**
     * The recoveries that a plan's bases descend from.
     *
     * @param unsettled those that are not stated as they were signed: for lack of proof, or of room
     * @param unknown those that are not stated at all, for either reason. No plan that descends from one may be signed (P2)
     */
    record Line(List<RecoveryBases> stated, Set<Long> unsettled, Set<Long> unknown) {}

    /** The recoveries in whose views these bases lie, and so on back. Any seams stand in for one that is not proven. */
    Line behind(List<RecoveryBases.Base> bases, @Nullable Seams seams) throws InvalidProofException {
        return behind(bases, seams, false);
    }

    /** @param isBrief true once they do not fit. Each then has only the bases that a kept log needs */
    private Line behind(List<RecoveryBases.Base> bases, @Nullable Seams seams, boolean isBrief)
            throws InvalidProofException {
        var line = new Line(new ArrayList<>(), new TreeSet<>(), new TreeSet<>());
        var wanted = new TreeMap<Long, Set<Integer>>();
        Consumer<RecoveryBases.Base> want =
                base -> wanted.computeIfAbsent(LeaderSchedule.recoveryOf(base.view()), _ -> new TreeSet<>())
                        .add(base.partition());
        bases.forEach(want);
        int room = RecoveryBases.MAX_BASES;
        for (Long next = wanted.lowerKey((long) number); next != null && next > 0; next = wanted.lowerKey(next)) {
            List<RecoveryBases> proven = provenOf(next);
            check(
                    proven.size() <= 1,
                    "the reports disagree about what recovery " + next
                            + " kept, so some of them are false. The sides are "
                            + accountsOf(next).values() + ". See docs/guides/recovery.md");
            Set<Integer> partitions = wanted.getOrDefault(next, Set.of());
            RecoveryBases found = proven.isEmpty() ? null : proven.getFirst();
            if (found == null && seams != null) {
                found = seams.basesOf(next, partitions);
            } else if (found != null && isBrief) {
                int of = found.number();
                found = found.restrictedTo(id -> partitions.contains(id) && (seams == null || !seams.beginsIn(of, id)));
            }
            if (found != null && found.weight() <= room) {
                room -= found.weight();
                line.stated.add(found);
                found.bases().forEach(want);
            } else if (found != null && !isBrief) {
                return behind(bases, seams, true);
            } else {
                line.unknown.add(next);
            }
            if (found == null || line.unknown.contains(next) || !proven.contains(found)) {
                line.unsettled.add(next);
            }
        }
        return line;
    }

    /** Each with the members that give it. */
    private Map<RecoveryBases, List<String>> accountsOf(long recovery) {
        var accounts = new LinkedHashMap<RecoveryBases, List<String>>();
        stated.forEach((member, known) -> known.only(recovery)
                .ifPresent(account -> accounts.computeIfAbsent(account, _ -> new ArrayList<>())
                        .add(roster.memberName(member))));
        return accounts;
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
