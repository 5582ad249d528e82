package org.tallystick.acceptance.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that are being checked must not choose the roster that they are checked against. */
class SmuggledRosterTest {
    @ParameterizedTest
    @ValueSource(strings = {"releases-0-8.receipt", "their-roster.json"})
    void aForgedReceiptIsNotValidAfterOrBesideAMadeUpRoster(String name) throws IOException, InterruptedException {
        assertThat(NodeJs.run("env", "SMUGGLES=" + name, "node", BrowserScript.bundle("smuggled-roster")))
                .contains("Not valid")
                .doesNotContain("Valid receipt");
    }
}
