package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.client.Register;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.world.World;

/** The registers have the least allowance, of which each of these apps could use up the rest in a small part of their retention. */
@Tag("slow")
class BusyRegistersTest extends GatewayStory {
    private static final Duration RETENTION = Duration.ofMinutes(4);

    @Test
    void aReaderThatSavesWithoutAPauseNeverRunsOutOfRoom() {
        SimulatedGateway process = startWithLittleRoom();
        SavedPositions positions = in(
                process,
                () -> CompletableFuture.completedFuture(
                        process.connect(process.profile()).savedPositions("billing")));

        int saves = repeatPastTheRetention(process, save -> in(process, () -> positions.save(bookmarksAt(save))));

        assertThat(in(process, positions::load).byPartition()).isEqualTo(bookmarksAt(saves - 1));
    }

    @Test
    void norDoesAGatewayWhoseProducersEachSendOneRecord() {
        SimulatedGateway gateway = startWithLittleRoom();
        Register ballast = in(
                gateway,
                () -> CompletableFuture.completedFuture(
                        gateway.connect(gateway.profile()).register("ballast")));
        var megabyte = new byte[1_000_000];
        new Random(0).nextBytes(megabyte);
        IntStream.range(0, 26).forEach(_ -> in(gateway, () -> ballast.write(megabyte)));

        int producers = repeatPastTheRetention(
                gateway,
                number -> assertThat(produce(gateway, batch(newProducer(gateway), 0, 0, "record " + number)))
                        .isEqualTo(Errors.NONE));

        assertThat(log()).hasSize(producers).doesNotHaveDuplicates();
    }

    private SimulatedGateway startWithLittleRoom() {
        String member = simulation.profile.roster().memberName(0);
        var retention = new Retention(RETENTION.toMillis(), Retention.UNLIMITED);
        exchange.startAll();
        enact(new CreateTopic(Register.topicOf(member), 8, retention).ownedBy(member));
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        enact(new SetLimit(Limit.RETAINED_BYTES, "", 64L * Limits.MIB));
        return gateway;
    }

    private void enact(Change change) {
        var enacted = new CompletableFuture<Void>();
        exchange.enact(0, List.of(change), () -> enacted.complete(null));
        exchange.runUntil(enacted::isDone);
    }

    /** Returns how often it has run. No step may wait for long once its requests have arrived. */
    private int repeatPastTheRetention(SimulatedGateway gateway, IntConsumer step) {
        long seconds = RETENTION.toSeconds() * 5 / 4;
        long endMicros = simulation.world.nowMicros() + seconds * World.SECOND;
        int steps = 0;
        while (simulation.world.nowMicros() < endMicros) {
            long beganMicros = simulation.world.nowMicros() - gateway.requestsInTransitMicros;
            step.accept(steps++);
            assertThat(simulation.world.nowMicros() - gateway.requestsInTransitMicros - beganMicros)
                    .isLessThan(3 * World.SECOND);
        }
        return steps;
    }

    /** With notes that cannot be packed, so that a save takes 32 KB. */
    private static Map<TopicPartition, Bookmark> bookmarksAt(int offset) {
        var random = new Random(offset);
        return IntStream.range(0, 16).boxed().collect(Collectors.toMap(index -> new TopicPartition(TOPIC, index), _ -> {
            var note = new byte[1700];
            random.nextBytes(note);
            return new Bookmark(offset, null, HexFormat.of().formatHex(note));
        }));
    }
}
