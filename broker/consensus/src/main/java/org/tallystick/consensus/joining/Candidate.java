package org.tallystick.consensus.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallystick.consensus.catchup.GovernanceOffers;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryWitnesses;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;

/**
 * Fills the disk of a node whose seat is approved and not yet enacted. It signs nothing, and stores only certified batches, by the rules
 * of a replica that catches up. Like one, it has no I/O, clock or thread of its own.
 *
 * <p>With each member it goes in laps: it takes a survey, and fetches from anybody until it has all that this lists.
 */
public final class Candidate {
    /** It is caught up with a member while its last lap was so short, and the present one is no longer yet. */
    private static final long SHORT_LAP_MICROS = 15_000_000;

    /** It loses touch with a member that has not answered by then, and takes a new survey. */
    public static final long PATIENCE_MICROS = 30_000_000;

    /** After so long other members are asked for the same partitions. One that was of no help, or has no more, rests for as long. */
    private static final long TURN_MICROS = 1_000_000;

    /** The members start again when its seat is enacted, and it should soon learn of that. */
    private static final long RETRY_MICROS = 200_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    public interface Links {
        /** The next question to that member follows the answer, {@link #onFailure} or {@link #PATIENCE_MICROS}. */
        void ask(int member, CandidateQuestion question);
    }

    /** It holds certified batches that a recovery has given up since, and must begin again from an empty folder. */
    public static final class StrayedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        StrayedException(int recovery, int partition) {
            super("Recovery " + recovery + " has given up batches of partition ID " + partition
                    + " that this node has fetched.");
        }
    }

    /** One member's node, under one key. */
    private static final class Source {
        /** By partition, what its survey lists and the disk lacks, in the order in which to ask. */
        final LinkedHashMap<Integer, Long> lacking = new LinkedHashMap<>();

        int statedRecovery = Integer.MAX_VALUE;
        long surveyedAt = NEVER;
        long shortLapEndedAt = NEVER;
        boolean isInLap;
        long freeAt = NEVER;
        List<Height> asked = List.of();
        int mostPartitions = HistoryQuery.MAX_PARTITIONS;
    }

    private record Held(ChainHead head, long view) {}

    private final Seat seat;
    private final Supplier<Roster> rosters;
    private final Journal journal;
    private final Links links;
    private final Source[] sources;
    private final Map<Integer, Held> held = new HashMap<>();
    private final Map<Integer, Long> reservedUntil = new HashMap<>();
    private final GovernanceOffers offers = new GovernanceOffers();
    private final RecoveryWitnesses witnesses;
    private JournalRecord.RecoveryStatus recovery;
    private int epoch;
    private int firstToAsk;
    private long bytesFetched;

    /** @param seat the one after the roster's last */
    public Candidate(Seat seat, Supplier<Roster> rosters, RecoveredState recovered, Journal journal, Links links) {
        this.seat = seat;
        this.rosters = rosters;
        this.journal = journal;
        this.links = links;
        sources = new Source[seat.size()];
        Arrays.setAll(sources, _ -> new Source());
        witnesses = new RecoveryWitnesses(seat.groupId(), seat.size());
        recovery = recovered.recovery();
        epoch = seat.roster().epoch();
        for (RecoveredPartition stored : recovered.partitions()) {
            if (stored.certified() != null && stored.lock() != null) {
                held.put(
                        stored.partition(),
                        new Held(stored.certified(), stored.lock().leaf().view()));
            }
        }
    }

    /** Asks every member that is free. Call it after each answer, and a few times a second, as long as the disk has room. */
    public void step(long nowMicros) {
        forgetRetiredKeys();
        // They take turns at first pick, so that a slow one cannot keep the same partitions to itself.
        firstToAsk = (firstToAsk + 1) % sources.length;
        for (int i = 0; i < sources.length; i++) {
            int member = (firstToAsk + i) % sources.length;
            if (seat.hasPeer(member) && nowMicros >= sources[member].freeAt) {
                askIfUseful(member, sources[member], nowMicros);
            }
        }
    }

    private void askIfUseful(int member, Source source, long nowMicros) {
        release(source);
        source.asked = isRecoveryConfirmed() ? reserve(source, nowMicros) : List.of();
        if (source.isInLap && source.lacking.isEmpty()) {
            source.isInLap = false;
            source.shortLapEndedAt = nowMicros - source.surveyedAt <= SHORT_LAP_MICROS ? nowMicros : NEVER;
        }
        // A survey can be false, or of a disk that is lost since.
        long keptMicros = source.isInLap && isRecoveryConfirmed() ? PATIENCE_MICROS : TURN_MICROS;
        if (nowMicros - source.surveyedAt >= keptMicros) {
            release(source);
        } else if (source.asked.isEmpty()) {
            return;
        }
        source.freeAt = nowMicros + PATIENCE_MICROS;
        links.ask(member, new CandidateQuestion(isCaughtUp(nowMicros), source.asked));
    }

    /** The governance log is asked of all at once, since one offer of it is not enough. */
    private List<Height> reserve(Source source, long nowMicros) {
        var asked = new ArrayList<Height>();
        var claims = source.lacking.entrySet().iterator();
        while (claims.hasNext() && asked.size() < source.mostPartitions) {
            Map.Entry<Integer, Long> claim = claims.next();
            int partition = claim.getKey();
            long height = headOf(partition).height();
            if (height >= claim.getValue()) {
                claims.remove();
            } else if (partition == Catalog.GOVERNANCE_PARTITION) {
                asked.add(new Height(partition, height));
            } else if (!reservedUntil.containsKey(partition) || nowMicros >= reservedUntil.get(partition)) {
                reservedUntil.put(partition, nowMicros + TURN_MICROS);
                asked.add(new Height(partition, height));
            }
        }
        return asked;
    }

    private void release(Source source) {
        source.asked.forEach(asked -> reservedUntil.remove(asked.partition()));
        source.asked = List.of();
    }

    /** The member's connection has ended, or its answer was false. */
    public void onFailure(int member, long nowMicros) {
        release(sources[member]);
        sources[member].freeAt = nowMicros + RETRY_MICROS;
    }

    /** @throws StrayedException if it learns of a recovery that has given up some of what it holds */
    public void onAnswer(int member, CandidateAnswer.Verified verified, long nowMicros) {
        forgetRetiredKeys();
        Source source = sources[member];
        boolean helped = verified.epoch == epoch
                && switch (verified.answer) {
                    case CandidateAnswer.Survey survey -> source.asked.isEmpty() && take(member, survey, nowMicros);
                    case CandidateAnswer.Batches batches -> take(member, batches.ranges());
                };
        release(source);
        source.freeAt = nowMicros + (helped ? 0 : TURN_MICROS);
    }

    private boolean take(int member, CandidateAnswer.Survey survey, long nowMicros) {
        Source source = sources[member];
        source.lacking.clear();
        survey.heights().forEach(height -> source.lacking.put(height.partition(), height.height()));
        source.statedRecovery = survey.recovery().number();
        source.surveyedAt = nowMicros;
        source.isInLap = true;
        Roster roster = rosters.get();
        if (survey.approved() != null && source.statedRecovery > enacted().number()) {
            var shown = new SignedRecovery(survey.approved(), survey.recovery());
            witnesses.add(member, shown, shown.signersInUse(roster, seat.groupId()), roster);
        }
        // A quorum has told it of every change of the roster, and so which keys are in use.
        if (isAQuorum(each -> each.surveyedAt != NEVER)) {
            SignedRecovery later = witnesses.provenAfter(enacted().number(), roster);
            if (later != null) {
                follow(later);
            }
        }
        return true;
    }

    private void follow(SignedRecovery later) {
        held.forEach((partition, own) -> {
            boolean isOrdered = seat.ordersGovernance() || partition != Catalog.GOVERNANCE_PARTITION;
            if (isOrdered
                    && later.bases().basesAfter(partition, own.view).stream()
                            .anyMatch(base -> base.leavesOut(own.head.height(), own.head.hash()))) {
                throw new StrayedException(later.bases().number(), partition);
            }
        });
        recovery = recovery.withEnacted(later);
        journal.appendAndSync(List.of(recovery));
    }

    private boolean take(int member, List<SuppliedRange> ranges) {
        Source source = sources[member];
        var records = new ArrayList<JournalRecord>();
        for (SuppliedRange each : isRecoveryConfirmed() ? ranges : List.<SuppliedRange>of()) {
            int partition = each.range().partition();
            if (partition == Catalog.GOVERNANCE_PARTITION) {
                // A liar can keep the certificate of a decision that a recovery of group 0 has lost.
                offers.add(new GovernanceOffers.Source(member, false), each.range(), headOf(partition));
                offers.heldByMoreThan(seat.maxFaulty())
                        .ifPresent(agreed -> store(new SuppliedRange(null, agreed), records));
                offers.keepThoseThatContinue(headOf(partition));
            } else if (each.range().last().governanceHeight()
                    <= headOf(Catalog.GOVERNANCE_PARTITION).height()) {
                store(each, records);
            }
        }
        for (Height asked : source.asked) {
            // To the back of the line, so that neither a long partition nor one that it cannot serve starves the
            // others.
            Long claimed = source.lacking.get(asked.partition());
            if (claimed != null && asked.partition() != Catalog.GOVERNANCE_PARTITION) {
                source.lacking.putLast(asked.partition(), claimed);
            }
        }
        source.mostPartitions = Math.clamp(2L * ranges.size(), 4, HistoryQuery.MAX_PARTITIONS);
        journal.appendAndSync(records);
        return !records.isEmpty();
    }

    private void store(SuppliedRange next, List<JournalRecord> records) {
        CertifiedRange range = next.range();
        ChainHead head = headOf(range.partition());
        List<Batch> fresh = next.after(head);
        boolean isOrdered = range.last().header().group() == seat.groupId();
        if (fresh.isEmpty()
                || (isOrdered
                        && (enacted().endsBefore(range.certificate())
                                || enacted().givesUp(range.certificate())))) {
            return;
        }
        LogStart start = next.jumpFrom(head);
        if (start != null) {
            records.add(new JournalRecord.Skipped(start));
        }
        fresh.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(range.certificate().bare()));
        held.put(
                range.partition(),
                new Held(range.last().head(), range.certificate().leaf().view()));
        bytesFetched += range.sizeBytes();
    }

    /** What a key has said goes with it. Changes are rare, so it hears every member anew. */
    private void forgetRetiredKeys() {
        if (epoch != rosters.get().epoch()) {
            epoch = rosters.get().epoch();
            for (int member = 0; member < sources.length; member++) {
                long freeAt = sources[member].freeAt;
                sources[member] = new Source();
                sources[member].freeAt = freeAt;
                offers.forget(member);
            }
        }
    }

    /** Until a quorum has known of no later recovery, a member's history may be a lost branch that it could never leave again. */
    private boolean isRecoveryConfirmed() {
        return isAQuorum(source -> source.statedRecovery <= enacted().number());
    }

    /** True if it holds all that a quorum had a moment ago. A liar that overstates what it holds is not needed for that. */
    public boolean isCaughtUp(long nowMicros) {
        return isAQuorum(source -> nowMicros - source.shortLapEndedAt <= SHORT_LAP_MICROS);
    }

    private boolean isAQuorum(Predicate<Source> counts) {
        return Arrays.stream(sources).filter(counts).count() >= seat.quorum();
    }

    public long bytesFetched() {
        return bytesFetched;
    }

    private RecoveryBases enacted() {
        return recovery.enacted();
    }

    private ChainHead headOf(int partition) {
        Held own = held.get(partition);
        return own == null ? ChainHead.genesis(seat.roster().exchange(), partition) : own.head;
    }
}
