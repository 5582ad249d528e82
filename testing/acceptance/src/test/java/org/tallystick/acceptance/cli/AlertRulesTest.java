package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped alert rules, on made-up series. {@link OperationsTest} runs them on real ones. */
class AlertRulesTest {
    private static final Path RULES = Prometheus.SHIPPED.resolve("alerts.yml");
    private static final Path CASES = Prometheus.SHIPPED.resolve("alerts.test.yml");

    @Test
    void promtoolPassesTheRulesAndTheirCases(@TempDir Path folder) {
        Prometheus.promtool(
                        folder,
                        "check",
                        "config",
                        Prometheus.SHIPPED.resolve("prometheus.yml").toString())
                .finish()
                .succeeded();
        Prometheus.promtool(folder, "test", "rules", CASES.toString()).finish().succeeded();
    }

    @Test
    void everyAlertHasACaseThatFiresOneThatDoesNotAndARunbookEntry() throws IOException {
        List<String> alerts = find(RULES, "- alert: (\\w+)");

        assertThat(alerts).isNotEmpty();
        assertThat(find(CASES, "alertname: (\\w+)\\s+exp_alerts:\\s+- exp_labels"))
                .hasSameElementsAs(alerts);
        assertThat(find(CASES, "alertname: (\\w+), exp_alerts: \\[]")).hasSameElementsAs(alerts);
        assertThat(find(TallyProcess.ROOT.resolve("docs/guides/operations.md"), "### (\\w+)"))
                .isEqualTo(alerts);
        assertThat(find(RULES, "runbook: docs/guides/operations.md#(\\w+)"))
                .isEqualTo(alerts.stream()
                        .map(alert -> alert.toLowerCase(Locale.ROOT))
                        .toList());
    }

    static List<String> find(Path file, String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(file))
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
