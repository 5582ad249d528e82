package org.tallystick.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.Register;
import org.tallystick.client.SavedPositions;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.StoredValue;
import org.tallystick.faults.NodeInThisJvm;
import org.tallystick.node.local.LocalExchange;

/** What is confirmed as written is what was handed over, and can be read again. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
@Tag("quick")
class RegisterValuesTest {
    private LocalExchange exchange;
    private TallyClient client;

    @BeforeAll
    void start(@TempDir Path folder) {
        exchange = LocalExchange.start(folder.resolve("exchange"), 4, NodeInThisJvm::new);
        client = TallyClient.connect(exchange.folder().issue(0, "billing"), ClientOptions.DEFAULT);
    }

    @AfterAll
    void stop() {
        client.close();
        exchange.close();
    }

    /** The second save may be refused, but it must not be confirmed and then take all the positions with it. */
    @ParameterizedTest
    @ValueSource(ints = {Bookmarks.MAX_NOTE_BYTES, Bookmarks.MAX_NOTE_BYTES + 1})
    void aLongNoteLosesNoPosition(int noteBytes) {
        var first = new TopicPartition("releases", 0);
        var second = new TopicPartition("releases", 1);
        String name = "notes-" + noteBytes;
        SavedPositions saved = client.savedPositions(name);
        saved.save(Map.of(first, new Bookmark(500, null, ""))).join();

        CompletableFuture.completedFuture("n".repeat(noteBytes))
                .thenCompose(note -> saved.save(Map.of(second, new Bookmark(1, null, note))))
                .exceptionally(refused -> null)
                .join();

        assertThat(client.savedPositions(name).load().join().byPartition()).containsKey(first);
    }

    @Test
    void norDoesAnyOtherBookmarkThatCouldNotBeLoaded() {
        SavedPositions saved = client.savedPositions("unreadable");

        assertThatIllegalArgumentException().isThrownBy(() -> new Bookmark(-1, null, ""));
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        saved.save(Map.of(new TopicPartition("t".repeat(1000), 0), new Bookmark(1, null, ""))));
    }

    /** A publisher's arrays may be reused as soon as it has been given them. The client is new, so the write first waits for the topic. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soMayARegisters(boolean reuses) {
        try (TallyClient fresh = TallyClient.connect(exchange.folder().issue(0, "arrays"), ClientOptions.DEFAULT)) {
            Register register = fresh.register("array-" + reuses);
            byte[] value = {1};
            fresh.disconnect();

            CompletableFuture<Void> written = register.write(value);
            if (reuses) {
                value[0] = 2;
            }
            fresh.reconnect();
            written.join();

            assertThat(register.read().join().orElseThrow()).containsExactly(1);
        }
    }

    /** Both add one to a counter. If both succeeded, one of the two would be lost. */
    @Test
    void ofTwoWritersThatReplaceOneVersionWithTheSameValueOnlyTheFirstSucceeds() {
        try (Register first = client.register("counter");
                Register second = client.register("counter")) {
            first.write(new byte[] {1}).join();
            StoredValue.Version seen = second.latest().join();
            first.replace(seen, new byte[] {2}).join();

            assertThatThrownBy(second.replace(seen, new byte[] {2})::join).hasMessageContaining("different bytes");
        }
    }

    /** That is what a writer holds if a recovery has lost its version, and another write has since taken that number. */
    @Test
    void aVersionThatOnlyHasTheSameNumberReplacesNothing() {
        try (Register register = client.register("overtaken")) {
            register.write(new byte[] {50}).join();
            StoredValue.Version last = register.latest().join();
            register.close();
            var lost =
                    new StoredValue.Version(last.writes(), last.offset(), last.timeMillis() - 1, 0, new byte[] {110});

            assertThatThrownBy(register.replace(lost, new byte[] {120})::join).hasMessageContaining("has lost");
            register.close();
            assertThat(register.replace(last, new byte[] {60}).join().writes()).isEqualTo(last.writes() + 1);
        }
    }
}
