package org.tallystick.node.assembly;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.joining.CandidateAnswer;
import org.tallystick.consensus.joining.CandidateQuestion;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Seat;

/** Serves this group's history to the node of a future member, once a quorum has approved its seat. Thread-safe. */
public final class CandidateServer {
    /** The governance log may hold many proposals, and grow with every turn. */
    private static final long LOOK_GAP_MICROS = 200_000;

    /** A candidate that is caught up asks every second. */
    private static final long WORD_LASTS_MICROS = 5_000_000;

    private final Seat seat;
    private final Platform platform;
    private final HistoryServer history;
    private final BooleanSupplier isCurrent;
    private final MeterRegistry meters;
    private boolean hasGauges;
    private long heightSeen;
    private long nextLookAt = Long.MIN_VALUE;
    private volatile List<NodeEntry> approved = List.of();
    private volatile JournalRecord.RecoveryStatus recovery = JournalRecord.RecoveryStatus.NONE;
    private volatile long caughtUpUntil = Long.MIN_VALUE;
    private volatile long reachedUntil = Long.MIN_VALUE;

    CandidateServer(
            Seat seat, Platform platform, HistoryServer history, BooleanSupplier isCurrent, MeterRegistry meters) {
        this.seat = seat;
        this.platform = platform;
        this.history = history;
        this.isCurrent = isCurrent;
        this.meters = meters;
    }

    /** Call it at the end of each turn. */
    void learnFrom(Replica replica) {
        recovery = replica.recovery();
        Catalog catalog = replica.catalog();
        if ((catalog.head().height() != heightSeen || !approved.isEmpty()) && platform.nowMicros() >= nextLookAt) {
            heightSeen = catalog.head().height();
            nextLookAt = platform.nowMicros() + LOOK_GAP_MICROS;
            approved = catalog.decisions()
                    .approvedSeatsAt(platform.dateMillis())
                    .flatMap(change -> Stream.ofNullable(change.nodeIn(seat.groupId())))
                    .toList();
            if (!approved.isEmpty() && !hasGauges) {
                // Only an exchange that grows has these series.
                hasGauges = true;
                Gauge.builder("roster.candidate-caught-up", () -> isCandidateCaughtUp() ? 1 : 0)
                        .register(meters);
                Gauge.builder("roster.candidate-reached", () -> platform.nowMicros() < reachedUntil ? 1 : 0)
                        .register(meters);
            }
        }
    }

    public boolean admits(VerifyingKey key) {
        return nodeWith(key).isPresent();
    }

    /** As the approved proposals give them in this group. */
    public List<NodeEntry> approvedNodes() {
        return approved;
    }

    public Optional<NodeEntry> nodeWith(VerifyingKey key) {
        return approved.stream()
                .filter(node -> node.keys().signing().equals(key))
                .findFirst();
    }

    /** Whether the candidate has just proved its key at its proposed address. It listens there only while it could vote. */
    public void onCalled(boolean wasReached) {
        reachedUntil = wasReached ? platform.nowMicros() + WORD_LASTS_MICROS : Long.MIN_VALUE;
    }

    /** It reads the disk, and may wait for cold history. A node that is not current could state an old recovery, and so says nothing. */
    public Optional<CandidateAnswer> answer(VerifyingKey key, CandidateQuestion question) {
        if (!admits(key) || !isCurrent.getAsBoolean()) {
            return Optional.empty();
        }
        caughtUpUntil = question.isCaughtUp() ? platform.nowMicros() + WORD_LASTS_MICROS : Long.MIN_VALUE;
        if (!question.after().isEmpty()) {
            return Optional.of(CandidateAnswer.Batches.after(question.after(), history));
        }
        List<Height> heights = platform.store().localLog().partitions().stream()
                .sorted()
                .map(id -> new Height(id, platform.store().height(id)))
                .toList();
        return Optional.of(new CandidateAnswer.Survey(heights, recovery));
    }

    /** It is the candidate's own word. */
    private boolean isCandidateCaughtUp() {
        return platform.nowMicros() < caughtUpUntil;
    }
}
