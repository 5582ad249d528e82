package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.wire.ToNode;

/** A large message takes seconds to leave the publisher, whose connections share one line. Its pings wait behind it, and its hedges beside it. */
class SlowUplinkTest {
    private static final int STEP_MILLIS = 10;
    private static final int MESSAGE_BYTES = 1_000_000;

    private final ScriptedExchange exchange = new ScriptedExchange();

    private record Frame(ScriptedNode.Session session, ToNode message, int bytes) {}

    /** The way to one member. What is under way when a connection closes is lost. */
    private static final class Way {
        private final ScriptedNode node;
        private final ArrayDeque<Frame> frames = new ArrayDeque<>();
        private final Set<ToNode> arrived = Collections.newSetFromMap(new IdentityHashMap<>());
        private long carriedBytes;

        Way(ScriptedNode node) {
            this.node = node;
            node.hears = message -> {
                if (arrived.remove(message)) {
                    return message;
                }
                frames.add(new Frame(node.sessions.get(node.sessions.size() - 1), message, message.encode().length));
                return null;
            };
        }

        boolean isBusy() {
            if (frames.removeIf(frame -> !node.sessions.contains(frame.session))) {
                carriedBytes = 0;
            }
            return !frames.isEmpty();
        }

        void carry(long bytes) {
            carriedBytes += bytes;
            while (!frames.isEmpty() && carriedBytes >= frames.element().bytes) {
                Frame frame = frames.remove();
                carriedBytes = frames.isEmpty() ? 0 : carriedBytes - frame.bytes;
                arrived.add(frame.message);
                frame.session.send(frame.message);
            }
        }
    }

    /** Alone on the line it would need 32 s. */
    @Test
    void aMessageGetsOverAVerySlowLineToo() {
        messagesNeedAtMostFourTimesAsLongAsTheirBytes(250, 1);
    }

    @ParameterizedTest
    @CsvSource({"8000, 1", "1000, 1", "8000, 8", "2000, 8", "1000, 8"})
    void messagesNeedAtMostFourTimesAsLongAsTheirBytes(int kilobitsASecond, int messages) {
        assertThat(timesWhatTheBytesNeed(ClientOptions.DEFAULT, kilobitsASecond, messages))
                .isLessThan(4);
    }

    @ParameterizedTest
    @CsvSource({"500, 1", "350, 1", "150, 1", "500, 3", "250, 3"})
    void otherSlowLinesCarryThemToo(int kilobitsASecond, int messages) {
        assertThat(timesWhatTheBytesNeed(ClientOptions.DEFAULT, kilobitsASecond, messages))
                .isLessThan(4);
    }

    @Test
    void soDoesTheLineToAnOnlyMember() {
        assertThat(timesWhatTheBytesNeed(ClientOptions.DEFAULT.withOnlyMember(0), 250, 1))
                .isLessThan(1.5);
    }

    /** The longer wait is only for closing the link. A standby's acknowledgement still ends it. */
    @Test
    void aMemberThatFreezesAfterwardsIsLeftAsSoonAsEver() {
        ScriptedExchange.App app = exchange.app();
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(ScriptedExchange.text("small")));
        exchange.nodes.forEach(node -> node.hears = message -> null);
        var first = publisher.send(ScriptedExchange.text("x".repeat(MESSAGE_BYTES)));
        exchange.runFor(15_000);
        exchange.nodes.forEach(node -> node.hears = message -> message);
        exchange.await(first);

        exchange.nodes.get(app.member).isFrozen = true;
        var second = publisher.send(ScriptedExchange.text("y".repeat(MESSAGE_BYTES)));

        assertThat(exchange.runUntil(second::isDone)).isLessThan(2_000);
    }

    private double timesWhatTheBytesNeed(ClientOptions options, int kilobitsASecond, int messages) {
        PublisherEngine publisher = exchange.app(options).publisher();
        exchange.await(publisher.send(ScriptedExchange.text("small").withPartition(0)));
        List<Way> ways = exchange.nodes.stream().map(Way::new).toList();
        long bytesAMilli = kilobitsASecond / 8;

        for (int i = 0; i < messages; i++) {
            publisher.send(ScriptedExchange.text("x".repeat(MESSAGE_BYTES)).withPartition(0));
        }
        long millis = 0;
        for (;
                exchange.log.of(ScriptedExchange.FIRST_ID).size() <= messages && millis < 600_000;
                millis += STEP_MILLIS) {
            List<Way> busy = ways.stream().filter(Way::isBusy).toList();
            busy.forEach(way -> way.carry(bytesAMilli * STEP_MILLIS / busy.size()));
            exchange.runFor(STEP_MILLIS);
        }

        long neededMillis = (long) messages * MESSAGE_BYTES / bytesAMilli;
        return (double) millis / neededMillis;
    }
}
