package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

final class UrgencyTest {
    private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");

    /** The kernel's priority is the niceness plus 120. */
    private record Seen(long turnNanos, long priority) {}

    @BeforeAll
    static void needsAKernelThatGrantsShortTurns() {
        assumeTrue(Files.exists(SCHEDULING));
        int[] version = Stream.of(System.getProperty("os.version").split("\\D+"))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(version, new int[] {6, 12}) >= 0);
    }

    @Test
    void itChangesTheTurnsOfOneThreadAndNotItsShare() throws Exception {
        Seen usual = seenAfter();
        assertThat(seenAfter(Urgency.VOTES)).isEqualTo(new Seen(200_000, usual.priority));
        assertThat(seenAfter(Urgency.VOTES, Urgency.BULK)).isEqualTo(usual);
        assertThat(seen()).isEqualTo(usual);
    }

    @Test
    void itLowersAPriorityAndNeverRaisesOne() throws Exception {
        long lowered = Math.max(130, seen().priority);
        assertThat(seenAfter(Urgency.SPARE).priority).isEqualTo(lowered);
        assertThat(seenAfter(Urgency.SPARE, Urgency.VOTES)).isEqualTo(new Seen(200_000, lowered));
    }

    private static Seen seenAfter(Urgency... taken) throws Exception {
        var task = new FutureTask<>(() -> {
            Stream.of(taken).forEach(Urgency::takeOnThisThread);
            return seen();
        });
        Thread.ofPlatform().start(task);
        return task.get();
    }

    private static Seen seen() throws IOException {
        return new Seen(field("se.slice"), field("prio"));
    }

    private static long field(String name) throws IOException {
        return Files.readAllLines(SCHEDULING).stream()
                .filter(line -> line.startsWith(name + " "))
                .mapToLong(line -> Long.parseLong(line.split(":")[1].strip()))
                .findFirst()
                .orElseThrow();
    }
}
