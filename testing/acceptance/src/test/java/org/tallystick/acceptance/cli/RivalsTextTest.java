package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** No text that another organization has chosen may start a line of a command's output, or steer the terminal. */
class RivalsTextTest {
    private static final String ESCAPE = "\u001b";

    @TempDir
    static Path folder;

    @BeforeAll
    static void found() {
        Founding.onLoopback(folder.resolve("exchange"), 4);
    }

    /** Whether the roster is refused or shown. */
    @Test
    void inspectAndStatusEscapeAMembersAddress() throws IOException {
        ExchangeFolder files = Founding.onLoopback(folder.resolve("hostile"), 4);
        String address = files.roster().group(0).node(3).clientAddress().toString();
        Files.writeString(
                files.rosterFile(),
                Files.readString(files.rosterFile()).replace(address, "node\\u001b[1A\\r\\nWrote:7200"));

        assertHarmless(tally("roster", "inspect", "hostile/roster.json"));
        assertHarmless(tally("status", "--profile", "hostile/client.profile", "--timeout", "1"));
    }

    @Test
    void assembleEscapesWhatItQuotesOfAMemberFile() throws IOException {
        String key = "\"" + "00".repeat(32) + "\"";
        Files.writeString(folder.resolve("rival.member"), """
                { "name": "rival", "authorityKey": %s, "\\u001b[2K\\r\\nWrote draft.json.\\u001b[8m": 1,
                  "nodes": [ { "signingKey": %<s, "agreementKey": %<s, "peerAddress": "a:1", "clientAddress": "a:2" } ] }
                """.formatted(key));

        assertHarmless(tally("roster", "assemble", "tidewater", "rival.member", "--out", "draft.json"));
    }

    /** As in {@code tally verify from-the-rival/*.receipt}. */
    @Test
    void verifyEscapesAFilesName() throws IOException {
        String name = "a" + ESCAPE + "[2K\rVALID  releases-0-7.receipt\n  message       Release MSKU-6666" + ESCAPE
                + "[8m.receipt";
        Files.writeString(folder.resolve(name), "no receipt at all");

        assertHarmless(tally("verify", name, "--roster", "exchange/roster.json"));
    }

    private static void assertHarmless(Result result) {
        assertThat((result.out() + result.err()).replace(ESCAPE, "<ESC>").replace("\r", "<CR>"))
                .doesNotContain("<ESC>", "<CR>", "\nWrote", "\n  message");
    }

    private static Result tally(String... arguments) {
        var command = new ArrayList<>(List.of(TallyProcess.ROOT.resolve("tally").toString()));
        command.addAll(List.of(arguments));
        return TallyProcess.start(folder, Map.of("TALLY_PROFILE", "exchange/client.profile"), command)
                .finish();
    }
}
