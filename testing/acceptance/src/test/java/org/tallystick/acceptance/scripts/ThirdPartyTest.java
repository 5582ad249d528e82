package org.tallystick.acceptance.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.acceptance.cli.TallyProcess;

class ThirdPartyTest {
    @Test
    void thePageOfLicencesListsExactlyTheLibrariesOfTheRelease() throws IOException {
        List<String> listed = Pattern.compile("\\| `([\\w.-]+)` \\|")
                .matcher(Files.readString(TallyProcess.ROOT.resolve("THIRD-PARTY.md")))
                .results()
                .map(row -> row.group(1).replace('.', '/'))
                .toList();
        // A jar lies in GROUP/ARTIFACT/VERSION/ of Maven's repository.
        List<Path> shipped = Stream.of(Files.readString(TallyProcess.ROOT.resolve("cli/target/runtime.classpath"))
                        .strip()
                        .split(":", -1))
                .map(Path::of)
                .filter(jar -> !jar.toString().contains("tallystick-"))
                .map(jar -> jar.resolve("../../..").normalize())
                .toList();

        assertThat(shipped).allSatisfy(group -> assertThat(listed).anyMatch(group::endsWith));
        assertThat(listed).isNotEmpty().allSatisfy(group -> assertThat(shipped).anyMatch(path -> path.endsWith(group)));
    }
}
