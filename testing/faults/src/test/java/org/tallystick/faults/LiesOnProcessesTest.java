package org.tallystick.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.MemberChange.Reason;
import org.tallystick.faults.control.Fault;

/** On real processes, two of seven members tell each lie. It must be felt, and must do no harm. */
@Tag("slow")
class LiesOnProcessesTest {
    private static final List<Integer> LIARS = List.of(1, 6);

    private FaultTestBed bed;
    private FaultTestBed.App desk;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        bed = new FaultTestBed(ExchangePlan.of(folder, 7));
        desk = bed.app(0);
        desk.publishRound();
    }

    @AfterEach
    void theHonestMembersAgreeOnAllThatWasAcknowledged() throws Exception {
        try {
            desk.publishRound();
            bed.assertSameLogAt(0, 2, 3, 4, 5);
        } finally {
            bed.close();
        }
    }

    @Test
    void equivocationForksNothingWhileSpamStopsNothing() throws Exception {
        try (ActiveFault lie = bed.exchange.begin(Fault.EQUIVOCATE, LIARS, 0)) {
            // Long enough for the truth and its rival each to have had the larger audience.
            Instant until = Instant.now().plusSeconds(5);
            desk.publishUntil(() -> lie.fired() > 100 && Instant.now().isAfter(until));
        }
        try (ActiveFault lie = bed.exchange.begin(Fault.SPAM, LIARS, 0)) {
            desk.publishUntil(() -> lie.fired() > 20_000 && rejectedBy(0) > 20);
            List<Boolean> isHonest = IntStream.range(0, 7)
                    .mapToObj(member -> !LIARS.contains(member))
                    .toList();
            bed.exchange
                    .local()
                    .await(
                            0,
                            "ignoring just the liars",
                            status -> status.alive().equals(isHonest));
            desk.publishRound();
        }
        // The flood ends with the fault: the liars take part in the log again.
        bed.exchange
                .local()
                .await(0, "aware that all are alive", status -> !status.alive().contains(false));
        desk.publishRound();
        bed.assertSameLogAt(0, 1, 6);
    }

    @Test
    void signaturesAreCheckedOnlyWhereTagsAreAbusedAndThatStopsNothing() throws Exception {
        long checkedAtFirst = counter(0, "signatures.slices-checked");
        desk.publishRound();
        assertThat(counter(0, "signatures.slices-checked")).isEqualTo(checkedAtFirst);

        try (ActiveFault lie = bed.exchange.begin(Fault.STRIP_TAGS, LIARS, 0)) {
            desk.publishUntil(() -> lie.fired() > 0 && counter(0, "signatures.slices-checked") > checkedAtFirst);
        }
        assertThat(counter(0, "signatures.members-suspected")).isZero();
        try (ActiveFault lie = bed.exchange.begin(Fault.PARTIAL_TAGS, LIARS, 0)) {
            desk.publishUntil(() -> lie.fired() > 500 && counter(0, "signatures.members-suspected") == LIARS.size());
        }
        try (ActiveFault lie = bed.exchange.begin(Fault.FORGE, LIARS, 0)) {
            desk.publishUntil(() -> lie.fired() > 50_000 && rejectedBy(0) > 20);
        }
        assertThat(counter(0, "signatures.members-suspected")).isEqualTo(LIARS.size());
    }

    private long rejectedBy(int member) {
        return counter(member, "peers.messages-rejected");
    }

    private long counter(int member, String name) {
        return bed.status(member).counters().getOrDefault(name, 0L);
    }

    @Test
    void aDraggingLeaderIsReplacedThoughItsHeartbeatsAreHealthy() throws Exception {
        long changesBefore = bed.status(0).leaderChanges();
        try (ActiveFault lie = bed.exchange.begin(Fault.DRAG, List.of(1), 5_000)) {
            desk.publishUntil(() -> lie.fired() > 0 && bed.status(0).leaderChanges() > changesBefore);
            bed.exchange
                    .local()
                    .await(
                            0,
                            "aware that all are alive",
                            status -> !status.alive().contains(false));
        }
    }

    @Test
    void aCensorIgnoresOnlyTheNextMembersAppsAndCannotKeepThemOut() throws Exception {
        try (ActiveFault lie = bed.exchange.begin(Fault.CENSOR, 1)) {
            bed.app(3).publishRound();
            assertThat(lie.fired()).isZero();

            bed.app(2).publishUntil(() -> lie.fired() > 0);

            var guestOfTheCensor = bed.app(2, ClientOptions.DEFAULT.withHome(1));
            guestOfTheCensor.publishUntil(() -> guestOfTheCensor.hasLeft(1, Reason.SLOW));
        }
    }

    @Test
    void clientsCatchAStaleHomeAndATamperingOne() throws Exception {
        // A node that is held up for a tenth of a second misses a ping, and is rightly left as frozen. That shows
        // nothing of the lie.
        FaultTestBed.App reader = readPastAStaleHome();
        for (int repeats = 0; repeats < 20 && reader.hasLeft(1, Reason.FROZEN); repeats++) {
            reader = readPastAStaleHome();
        }
        assertThat(reader.hasLeft(1, Reason.STALE)).as("%s", reader).isTrue();

        var nextReader = bed.app(6).subscribe();
        var writer = bed.app(1);
        writer.publishRound();
        try (ActiveFault lie = bed.exchange.begin(Fault.TAMPER, LIARS, 0)) {
            writer.publishUntil(() -> writer.hasLeft(1, Reason.LYING) && nextReader.hasLeft(6, Reason.LYING));
            nextReader.awaitAll();
            assertThat(lie.fired()).isPositive();
        }
    }

    private FaultTestBed.App readPastAStaleHome() throws Exception {
        var reader = bed.app(1).subscribe();
        reader.awaitAll();
        try (ActiveFault lie = bed.exchange.begin(Fault.STALE, LIARS, 0)) {
            desk.publishUntil(() -> lie.fired() > 0);
            reader.awaitAll();
        }
        return reader;
    }

    @Test
    void aMemberCatchesUpAlthoughTwoOfItsSourcesTamper() throws Exception {
        try (ActiveFault lie = bed.exchange.begin(Fault.TAMPER, LIARS, 0)) {
            // It picks its sources itself. No client is at a liar, so what fires is a lie to a peer.
            for (int attempt = 0; attempt < 10 && lie.fired() == 0; attempt++) {
                bed.exchange.begin(Fault.WIPE, 3).end();
                bed.exchange.awaitCurrent();
            }
            assertThat(lie.fired()).isPositive();
        }
    }
}
