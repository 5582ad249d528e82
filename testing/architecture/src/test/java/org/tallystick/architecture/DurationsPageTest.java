package org.tallystick.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The table in docs/reference/durations.md is made from the code. With {@code -Ddurations.write} this test renews it. */
class DurationsPageTest {
    private static final Path ROOT = Path.of("../..");
    private static final Path PAGE = ROOT.resolve("docs/reference/durations.md");
    private static final String HEAD = "| Length | Name | Reason |\n|---|---|---|\n";

    private static final List<String> CLASSES = List.of(
            "broker/consensus/src/main/java/org/tallystick/consensus/env/Timings",
            "broker/serving/src/main/java/org/tallystick/serving/NodeDurations",
            "clients/java/src/main/java/org/tallystick/client/engine/time/ClientTimings");

    private static final String CONSTANT = "static final long (\\w+_(?:MICROS|MILLIS)) =([^;]+);";
    private static final Pattern EXPLAINED = Pattern.compile("/\\*\\*([^/]+)\\*/\\s+(?:public )?" + CONSTANT);

    private record Row(long micros, String name, String reason) {
        String markdown() {
            boolean isShort = micros < 1_000_000;
            String length = BigDecimal.valueOf(micros, isShort ? 3 : 6)
                    .stripTrailingZeros()
                    .toPlainString();
            return "| %s %s | `%s` | %s |\n".formatted(length, isShort ? "ms" : "s", name, reason);
        }
    }

    @Test
    void thePageListsEveryDurationWithItsReason() throws IOException {
        var rows = new ArrayList<Row>();
        for (String path : CLASSES) {
            rows.addAll(rowsOf(path));
        }
        rows.sort(Comparator.comparingLong(Row::micros));
        String table = rows.stream().map(Row::markdown).collect(Collectors.joining("", HEAD, ""));
        if (Boolean.getBoolean("durations.write")) {
            String page = Files.readString(PAGE);
            Files.writeString(PAGE, page.substring(0, page.indexOf(HEAD)) + table);
        }

        assertThat(Files.readString(PAGE))
                .as("renew it with: mvn -q test -pl testing/architecture -Dtest=DurationsPageTest -Ddurations.write")
                .endsWith(table);
    }

    private static List<Row> rowsOf(String path) throws IOException {
        String source = Files.readString(ROOT.resolve(path + ".java"));
        List<Row> rows = EXPLAINED
                .matcher(source)
                .results()
                .map(found -> row(path, found))
                .toList();
        assertThat(Pattern.compile(CONSTANT).matcher(source).results())
                .as("each duration of %s needs a comment, without a slash", path)
                .hasSameSizeAs(rows);
        return rows;
    }

    private static Row row(String path, MatchResult found) {
        long micros = found.group(2).endsWith("MILLIS") ? 1_000 : 1;
        for (String factor : found.group(3).split("\\*")) {
            micros *= switch (factor.strip()) {
                case "MILLIS", "MILLISECOND" -> 1_000;
                case "SECONDS", "SECOND" -> 1_000_000;
                default -> Long.parseLong(factor.strip().replace("_", ""));
            };
        }
        String reason = found.group(1).replaceAll("[\\s*]+", " ").strip();
        return new Row(micros, Path.of(path).getFileName() + "." + found.group(2), reason);
    }
}
