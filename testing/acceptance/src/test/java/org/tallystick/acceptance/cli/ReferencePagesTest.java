package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.cli.Tally;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.Founding;
import picocli.CommandLine;

/** The pages of commands and settings say what the code does. {@link OperationsTest} makes that of the metrics. */
class ReferencePagesTest {
    @Test
    void thePageOfCommandsIsTheirHelp() throws IOException {
        var tally = new CommandLine(Tally.class).setUsageHelpWidth(100);

        GeneratedPage.mustEndWith("commands.md", sectionsOf(tally).stripTrailing() + "\n");
    }

    @Test
    void theNodesPageListsExactlyTheSettingsThatANodeTakes(@TempDir Path folder) throws IOException {
        Path config = Founding.onLoopback(folder.resolve("exchange"), 4).configFile(0);
        Files.writeString(config, Files.readString(config).replaceFirst("\\{", "{\"unknown\": 1,"));
        String table = Files.readString(TallyProcess.ROOT.resolve("docs/reference/node.md"))
                .replaceFirst("(?s).*### node.json(.*?)###.*", "$1");
        String listed = Pattern.compile("(?m)^\\| `(\\w+)` \\|")
                .matcher(table)
                .results()
                .map(row -> row.group(1))
                .sorted()
                .collect(Collectors.joining(", "));

        assertThat(listed).contains("roster");
        assertThatThrownBy(() -> NodeConfig.read(config)).hasMessageEndingWith("The settings are " + listed + ".");
    }

    private static String sectionsOf(CommandLine command) {
        String name = command.getCommandSpec().qualifiedName();
        String heading = name.indexOf(' ') == name.lastIndexOf(' ') ? "##" : "###";
        String own = "%s %s\n\n```text\n%s```\n\n"
                .formatted(heading, name, command.getUsageMessage(CommandLine.Help.Ansi.OFF));
        return command.getSubcommands().values().stream()
                .distinct()
                .filter(below -> !below.getCommandSpec().usageMessage().hidden())
                .map(ReferencePagesTest::sectionsOf)
                .collect(Collectors.joining("", own, ""));
    }
}
