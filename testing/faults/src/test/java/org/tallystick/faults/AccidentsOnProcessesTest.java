package org.tallystick.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.faults.control.Fault;
import org.tallystick.faults.machine.MemberProcess;
import org.tallystick.ledger.wire.Standing;

/** On real processes, each fault that is nobody's ill will does what it says, and the log survives it. */
@Tag("slow")
class AccidentsOnProcessesTest {
    @TempDir
    Path folder;

    @Test
    void aCrashLosesWhatWasWrittenButNotSynced() throws Exception {
        try (var bed = new FaultTestBed(ExchangePlan.of(folder, 4))) {
            var desk = bed.app(0);
            Path data = bed.exchange.dataFolder(3);
            FaultTestBed.await(desk.send(0, "synced in good time"));
            bed.appBoundTo(3).subscribe().awaitAll();

            ActiveFault slowDisk = bed.exchange.begin(Fault.SLOW_DISK, List.of(3), 4_000);
            FaultTestBed.await(desk.send(0, "caught by the power cut"));
            FaultTestBed.await("the message is written", () -> holds(data, "caught by the power cut"));
            ActiveFault crash = bed.exchange.begin(Fault.CRASH, 3);

            assertThat(crash.fired()).isEqualTo(1);
            assertThat(slowDisk.fired()).as("a count outlives the process").isPositive();
            assertThat(bed.exchange.pid(3)).isEmpty();
            assertThat(bed.exchange.unsyncedBytesLost()).isPositive();
            assertThat(holds(data, "synced in good time")).isTrue();
            assertThat(holds(data, "caught by the power cut")).isFalse();
            assertThat(filesIn(data))
                    .as("the index has no write-ahead log, so what it has not flushed dies with the process")
                    .noneMatch(file ->
                            file.toString().endsWith(".log") && file.toFile().length() > 0);
            slowDisk.end();
            crash.end();
            bed.assertSameLogAt(0, 3);
        }
    }

    @Test
    void theLogSurvivesAPowerCutEverywhereAndThenAnEmptyDisk() throws Exception {
        try (var bed = new FaultTestBed(ExchangePlan.of(folder, 4))) {
            var desk = bed.app(0);
            desk.publishRound();

            CompletableFuture<Void> inFlight = desk.sendRound();
            try (ActiveFault crash = bed.exchange.begin(Fault.CRASH, 0, 1, 2, 3)) {
                assertThat(crash.fired()).isEqualTo(4);
            }
            FaultTestBed.await(inFlight);
            bed.exchange.awaitCurrent();

            try (ActiveFault wipe = bed.exchange.begin(Fault.WIPE, 2)) {
                assertThat(wipe.fired()).isEqualTo(1);
                assertThat(bed.exchange.dataFolder(2)).doesNotExist();
                assertThat(bed.exchange.folder().keyFile(2)).exists();
            }
            desk.publishRound();
            bed.assertSameLogAt(0, 2);
        }
    }

    @Test
    void overlappingPausesAndCrashesEachLastUntilTheirOwnEnd() throws Exception {
        try (var bed = new FaultTestBed(ExchangePlan.of(folder, 4))) {
            FaultyExchange exchange = bed.exchange;
            ActiveFault first = exchange.begin(Fault.PAUSE, 1);
            ActiveFault second = exchange.begin(Fault.PAUSE, 1);
            first.end();
            assertThat(first.fired()).isEqualTo(1);
            assertThat(MemberProcess.isStopped(exchange.pid(1).orElseThrow())).isTrue();
            bed.app(0).publishRound();

            ActiveFault crash = exchange.begin(Fault.CRASH, 1);
            ActiveFault crashOfTheDead = exchange.begin(Fault.CRASH, 1);
            crash.end();
            assertThat(crashOfTheDead.fired()).isZero();
            assertThat(exchange.pid(1)).isEmpty();
            crashOfTheDead.end();
            FaultTestBed.await(
                    "it is frozen again",
                    () -> MemberProcess.isStopped(exchange.pid(1).orElseThrow()));

            second.end();
            bed.assertSameLogAt(0, 1);
        }
    }

    @Test
    void isolatedMembersHearOnlyEachOtherButStillServeClients() throws Exception {
        try (var bed = new FaultTestBed(ExchangePlan.of(folder, 4))) {
            var desk = bed.app(0);
            desk.publishRound();
            bed.assertSameLogAt(1);

            CompletableFuture<Void> waiting;
            try (ActiveFault split = bed.exchange.begin(Fault.ISOLATE, 1, 2)) {
                bed.exchange
                        .local()
                        .await(
                                1,
                                "cut off with its neighbour",
                                status -> status.standing() == Standing.CUT_OFF
                                        && status.alive().equals(List.of(false, true, true, false)));
                bed.awaitStanding(0, Standing.CUT_OFF);
                waiting = desk.sendRound();
                bed.appBoundTo(1).subscribe().awaitAll();
                assertThat(waiting).isNotDone();
                assertThat(split.fired()).isPositive();
            }
            FaultTestBed.await(waiting);
            bed.assertSameLogAt(0, 1);
        }
    }

    @Test
    void aCutSilencesOneDirectionBetweenTheNamedMembersAlone() throws Exception {
        try (var bed = new FaultTestBed(ExchangePlan.of(folder, 4))) {
            try (ActiveFault cut = bed.exchange.cut(List.of(1), List.of(3))) {
                var local = bed.exchange.local();
                local.await(3, "deaf to one", status -> status.alive().equals(List.of(true, false, true, true)));
                local.await(1, "hearing all", status -> !status.alive().contains(false));
                local.await(0, "hearing all", status -> !status.alive().contains(false));
                bed.app(1).publishRound();
                assertThat(cut.fired()).isPositive();
            }
            bed.exchange
                    .local()
                    .await(3, "hearing all", status -> !status.alive().contains(false));
            bed.assertSameLogAt(1, 3);
        }
    }

    @Test
    void distanceDelaysPeersAndClientsFromOtherSites() throws Exception {
        var plan = ExchangePlan.of(folder, 4).withRttMillis(List.of(100.0, 100.0, 100.0, 100.0));
        try (var bed = new FaultTestBed(plan)) {
            var atHome = bed.app(0);
            var visitor = bed.app(0, ClientOptions.DEFAULT.withOnlyMember(1));
            for (int round = 0; round < 3; round++) {
                // A certificate takes five trips between sites, and a visitor adds one each way.
                assertThat(atHome.publishRound()).isGreaterThan(Duration.ofMillis(5 * 50));
                assertThat(visitor.publishRound()).isGreaterThan(Duration.ofMillis(7 * 50));
            }
        }
    }

    private static boolean holds(Path data, String text) {
        return filesIn(data).stream().anyMatch(file -> {
            try {
                return Files.readString(file, StandardCharsets.ISO_8859_1).contains(text);
            } catch (IOException deletedMeanwhile) {
                return false;
            }
        });
    }

    private static List<Path> filesIn(Path data) {
        try (Stream<Path> files = Files.walk(data)) {
            return files.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
