package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.cli.Tally;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.local.Founding;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;

/** The pages of commands and settings say what the code does. {@link OperationsTest} makes that of the metrics. */
class ReferencePagesTest {
    private static final int USES_OF_A_SHARED_OPTION = 10;

    @Test
    void thePageOfCommandsIsTheirHelp() throws IOException {
        var tally = new CommandLine(Tally.class).setUsageHelpWidth(100);

        List<CommandLine> commands = allIn(tally).toList();
        List<OptionSpec> shared = commands.stream()
                .flatMap(command -> command.getCommandSpec().options().stream())
                .filter(option -> !option.hidden())
                .collect(Collectors.groupingBy(ReferencePagesTest::textOf, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(same -> same.size() >= USES_OF_A_SHARED_OPTION)
                .map(List::getFirst)
                .toList();
        String page = section("## Shared options", tally.getHelp().optionListExcludingGroups(shared))
                + commands.stream().map(command -> sectionOf(command, shared)).collect(Collectors.joining());

        GeneratedPage.mustEndWith("commands.md", page.stripTrailing() + "\n");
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

    private static Stream<CommandLine> allIn(CommandLine command) {
        return Stream.concat(
                Stream.of(command),
                command.getSubcommands().values().stream()
                        .distinct()
                        .filter(below -> !below.getCommandSpec().usageMessage().hidden())
                        .flatMap(ReferencePagesTest::allIn));
    }

    private static String sectionOf(CommandLine command, List<OptionSpec> shared) {
        List<String> listedAbove =
                shared.stream().map(ReferencePagesTest::textOf).toList();
        List<OptionSpec> own = command.getCommandSpec().options().stream()
                .filter(option -> !option.hidden() && !listedAbove.contains(textOf(option)))
                .toList();
        command.getHelpSectionMap()
                .put(
                        UsageMessageSpec.SECTION_KEY_OPTION_LIST,
                        help -> help.optionListExcludingGroups(own) + help.optionListGroupSections());
        String name = command.getCommandSpec().qualifiedName();
        String heading = name.indexOf(' ') == name.lastIndexOf(' ') ? "## " : "### ";
        return section(heading + name, command.getUsageMessage(CommandLine.Help.Ansi.OFF));
    }

    private static String section(String heading, String text) {
        return "%s\n\n```text\n%s```\n\n".formatted(heading, text);
    }

    private static String textOf(OptionSpec option) {
        return option.longestName() + " " + (option.arity().max() > 0 ? option.paramLabel() : "") + " "
                + List.of(option.description());
    }
}
