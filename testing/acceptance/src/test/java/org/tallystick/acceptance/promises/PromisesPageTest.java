package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.checker.Violation;

/** Keeps docs/promises.md from naming checks that are gone. */
@Tag("quick")
class PromisesPageTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern TEST_NAME = Pattern.compile("`(\\w+Test)(?:#(\\w+))?`");

    @Test
    void everyTestThatThePageNamesExists() throws IOException {
        Map<String, String> sources = testSources();
        List<MatchResult> named = TEST_NAME.matcher(page()).results().toList();
        var missing = named.stream().filter(name -> {
            String source = sources.get(name.group(1) + ".java");
            return source == null || (name.group(2) != null && !source.contains(" " + name.group(2) + "("));
        });

        assertThat(named).isNotEmpty();
        assertThat(missing.map(MatchResult::group))
                .as("tests that docs/promises.md names in vain")
                .isEmpty();
    }

    @Test
    void everyKindOfViolationStandsBesideAPromise() throws IOException {
        assertThat(page())
                .contains(Arrays.stream(Violation.values()).map(Violation::name).toList());
    }

    private static String page() throws IOException {
        return Files.readString(ROOT.resolve("docs/promises.md"));
    }

    /** By file name. Tests of one name in different modules are joined. */
    private static Map<String, String> testSources() throws IOException {
        var sources = new HashMap<String, String>();
        try (var modules = Files.walk(ROOT, 2)) {
            for (Path tests : modules.map(module -> module.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (var files = Files.walk(tests)) {
                    for (Path file : files.filter(Files::isRegularFile).toList()) {
                        sources.merge(file.getFileName().toString(), Files.readString(file), String::concat);
                    }
                }
            }
        }
        return sources;
    }
}
