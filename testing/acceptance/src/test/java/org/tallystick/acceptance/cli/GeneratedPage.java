package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A reference page whose end is made from the code. With {@code -Dpages.write} its test renews it. */
final class GeneratedPage {
    private static final String MARK = "<!-- The rest is generated. CONTRIBUTING.md says how to renew it. -->\n\n";

    private GeneratedPage() {}

    static void mustEndWith(String name, String generated) throws IOException {
        Path page = TallyProcess.ROOT.resolve("docs/reference").resolve(name);
        String text = Files.readString(page);
        String expected = text.substring(0, text.indexOf(MARK)) + MARK + generated;
        if (Boolean.getBoolean("pages.write")) {
            Files.writeString(page, expected);
        }
        assertThat(page)
                .as("run this test with -Dpages.write to renew the page")
                .hasContent(expected);
    }
}
