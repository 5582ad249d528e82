package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;

/** A running publisher's second message is acknowledged and then lost. Its app sends a run again by number. */
class ResentRunAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final PublisherEngine publisher = exchange.app().publisher();

    ResentRunAfterALossTest() {
        exchange.await(publisher.send(text("a")));
        exchange.await(publisher.send(text("b")));
        exchange.log.recover(FIRST_ID, 1);
    }

    private List<CompletableFuture<Receipt>> sendTogether(long sequence, String... texts) {
        List<Content> contents =
                Arrays.stream(texts).map(each -> text(each).content()).toList();
        return PendingMessage.together(FIRST, sequence, contents, Compression.NONE).stream()
                .map(publisher::send)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextMessageFollowsARunThatReachedFurther(boolean isTrimmed) {
        exchange.await(sendTogether(1, "b", "c").get(1));
        if (isTrimmed) {
            exchange.trimEverything(FIRST_ID);
        }

        assertThat(exchange.await(publisher.send(text("d"))).sequence()).isEqualTo(3);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c", "d");
    }

    /** The process that sends it again has only heard of that number, which lies beyond its own. */
    private static PublisherEngine afterLosingAnothersMessage(ScriptedExchange other) {
        ScriptedExchange.App app = other.app();
        PublisherEngine first = app.publisher();
        other.await(first.send(text("a")));
        other.await(
                other.secondProcessOf(app, ClientOptions.DEFAULT).publisher().send(text("b")));
        assertThat(other.await(first.nextSequence(FIRST))).isEqualTo(2);
        other.log.recover(FIRST_ID, 1);
        return first;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andALostMessageOfAnotherProcess(boolean isTrimmed) {
        var other = new ScriptedExchange();
        PublisherEngine first = afterLosingAnothersMessage(other);
        other.await(first.send(text("b").withSequence(1)));
        if (isTrimmed) {
            other.trimEverything(FIRST_ID);
        }

        assertThat(other.await(first.send(text("d"))).sequence()).isEqualTo(2);
        assertThat(other.loggedTexts(FIRST_ID)).containsExactly("a", "b", "d");
    }

    @Test
    void alsoIfTheAppDoesNotWaitForTheResend() {
        var other = new ScriptedExchange();
        PublisherEngine first = afterLosingAnothersMessage(other);

        first.send(text("b").withSequence(1));
        other.await(first.send(text("d")));

        assertThat(other.await(first.send(text("e"))).sequence()).isEqualTo(3);
        assertThat(other.loggedTexts(FIRST_ID)).containsExactly("a", "b", "d", "e");
    }

    @Test
    void nothingIsPublishedBehindAConflictUnderALostNumber() {
        var run = sendTogether(0, "x", "y");

        assertThat(exchange.failureOf(run.get(1)).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a");
    }
}
