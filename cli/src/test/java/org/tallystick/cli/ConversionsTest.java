package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

/** The parts of the command that need no exchange. The acceptance module runs the rest. */
class ConversionsTest {
    @Test
    void quantitiesAreReadAndWrittenAlike() {
        for (String age : List.of("1500ms", "90s", "15m", "36h", "30d", "unlimited")) {
            assertThat(Units.MILLIS.exactly(Units.MILLIS.parse(age))).isEqualTo(age);
        }
        assertThat(Units.MILLIS.parse("30d")).isEqualTo(Retention.DEFAULT.millis());
        assertThat(Units.BYTES.parse("3MiB")).isEqualTo(3 << 20);
        assertThat(Units.BYTES.roughly(5L << 30)).isEqualTo("5120MiB");
    }

    @Test
    void aQuantityThatCouldBeMisreadIsRejected() {
        for (String age : List.of("30", "1M", "-1d", "1.5h", "999999999999999999d")) {
            assertThatThrownBy(() -> Units.MILLIS.parse(age)).hasMessageContaining("an age such as");
        }
        assertThatThrownBy(() -> new TimeConverter().convert("2027-01-31T09:00"))
                .hasMessageContaining("neither");
        assertThat(new TimeConverter().convert("1970-01-01T01:00:01+01:00").millis())
                .isEqualTo(1000);
    }

    @Test
    void anotherOrganizationsTextCannotPassForOurOwnOutput() {
        assertThat(SafeText.printable("ok\nVALID \033[2J" + (char) 0x202e)).isEqualTo("ok\\nVALID \\u001b[2J\\u202e");
    }

    @Test
    void charactersThatCannotBeSeenAreSpeltOut() {
        for (int unseen : new int[] {0x200f, 0x61c, 0x200b, 0x2028, 0xe0041, 0x3164, 0xfe0f}) {
            assertThat(SafeText.printable(Character.toString(unseen))).matches("(\\\\u[0-9a-f]{4})+");
        }
        assertThat(SafeText.printable("Zürich\t東京")).isEqualTo("Zürich\t東京");
        assertThat(SafeText.printable(new byte[] {'a', (byte) 0xff, 'b', (byte) 0xe2}))
                .isEqualTo("a\\xffb\\xe2");
    }

    @Test
    void aLineMayBeAsLongAsTheLimitAndNoLonger() throws IOException {
        String input = "x".repeat(100_000) + "\n\n" + "y".repeat(100_001);
        var lineSplitter =
                LineSplitter.ofBytes(new ByteArrayInputStream(input.getBytes(StandardCharsets.US_ASCII)), 100_000);

        assertThat(lineSplitter.next()).hasSize(100_000);
        assertThat(lineSplitter.next()).isEmpty();
        assertThatThrownBy(lineSplitter::next).hasMessageContaining("too large");
    }

    @Test
    void statusRemarksOnlyOnWhatNeedsAttention() {
        var troubles = Map.of("rebuild.batches-behind", 12_000L, "disk.refusing", 1L, "scrub.repaired", 2L);

        assertThat(MaintenanceText.remarks(status(Standing.CURRENT, Map.of()), 0, 0))
                .isEmpty();
        assertThat(String.join(" ", MaintenanceText.remarks(status(Standing.CATCHING_UP, troubles), 0, 0)))
                .contains("left to fetch: 12,000", "nearly full disk", "2 ranges repaired");
    }

    private static NodeStatus status(Standing standing, Map<String, Long> counters) {
        return new NodeStatus(standing, 10, 0, 0, 0, 0, 0, 0, 0, List.of(), List.of(), counters, Map.of());
    }
}
