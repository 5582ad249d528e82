package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;

/** A rival chooses the names and the sizes of the files that it sends. */
class RivalsFilesTest {
    private final Path folder;
    private final ExchangeFolder files;

    RivalsFilesTest(@TempDir Path folder) {
        this.folder = folder;
        files = Founding.onLoopback(folder.resolve("exchange"), 4);
    }

    /** As in {@code tally verify --roster FILE *}, which exits 0 only if all are valid. */
    @Test
    void aFileThatIsNamedLikeAnOptionIsNotTakenForOne() throws IOException {
        Files.writeString(folder.resolve("forged.receipt"), "no receipt at all");
        for (String name : List.of("-h", "-x\nVALID  forged.receipt\n")) {
            Files.writeString(folder.resolve(name), "");

            Result result = tally("verify", "--roster", "exchange/roster.json", name, "forged.receipt");

            result.failedSaying("is the name of a file");
            assertThat(result.out() + result.err()).doesNotContain("\nVALID");
        }
        assertThat(tally("verify", "--roster", "exchange/roster.json", "--", "-h")
                        .out())
                .startsWith("INVALID  -h");
    }

    @Test
    void norIsOneThatIsNamedLikeTheEndOfTheOptionsPassedOver() throws IOException {
        Path vectors = TallyProcess.ROOT.resolve("docs/vectors");
        String roster = vectors.resolve("roster-harbour-0.json").toString();
        String valid = vectors.resolve("evidence/fork.evidence").toString();
        Files.writeString(folder.resolve("--"), "no receipt at all");

        tally("verify", "--roster", roster, "--", valid).failedSaying("is the name of a file");
    }

    @Test
    void aHugeReceiptInTheRecoveryFolderIsLeftOut() throws IOException {
        Path huge = Files.createDirectory(folder.resolve("recovery")).resolve("huge.receipt");
        try (var sparse = new RandomAccessFile(huge.toFile(), "rw")) {
            sparse.setLength(3L << 30);
        }

        Result result = tally(
                "recover",
                "sign",
                "recovery",
                "--authority",
                files.authorityFile(0).toString(),
                "--roster",
                "exchange/roster.json");

        assertThat(result.err()).contains("huge.receipt is left out").doesNotContain("OutOfMemoryError");
    }

    private Result tally(String... arguments) {
        var command = new ArrayList<>(List.of(TallyProcess.ROOT.resolve("tally").toString()));
        command.addAll(List.of(arguments));
        return TallyProcess.start(folder, Map.of(), command).finish();
    }

    @Test
    void hiddenProofsInAFolderAreCheckedAndOtherHiddenFilesAreCounted() throws IOException {
        Path vectors = TallyProcess.ROOT.resolve("docs/vectors");
        String roster = vectors.resolve("roster-harbour-0.json").toString();
        Path proofs = Files.createDirectory(folder.resolve("proofs"));
        Files.copy(vectors.resolve("evidence/fork.evidence"), proofs.resolve("fork.evidence"));
        Path altered = Files.writeString(proofs.resolve(".payments-0-0.receipt"), "tallystick-receipt-1\naltered");

        assertThat(tally("verify", "--roster", roster, "proofs").out())
                .contains("INVALID  proofs/.payments-0-0.receipt");

        Files.delete(altered);
        Files.writeString(Files.createDirectory(proofs.resolve(".git")).resolve("HEAD"), "ref");
        assertThat(tally("verify", "--roster", roster, "proofs").succeeded().err())
                .contains("1 hidden file");
    }
}
