package org.tallystick.acceptance.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that are being checked must not choose the roster that they are checked against. */
class SmuggledRosterTest {
    private static final String SCRIPT = "clients/console/dist/smuggled-roster.js";

    @BeforeAll
    static void build() throws IOException, InterruptedException {
        NodeJs.install();
        NodeJs.run(
                "clients/console/node_modules/.bin/esbuild",
                "clients/console/test/smuggled-roster.ts",
                "--bundle",
                "--packages=external",
                "--platform=node",
                "--format=esm",
                "--outfile=" + SCRIPT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"releases-0-8.receipt", "their-roster.json"})
    void aForgedReceiptIsNotValidAfterOrBesideAMadeUpRoster(String name) throws IOException, InterruptedException {
        assertThat(NodeJs.run("env", "SMUGGLES=" + name, "node", SCRIPT))
                .contains("Not valid")
                .doesNotContain("Valid receipt");
    }
}
