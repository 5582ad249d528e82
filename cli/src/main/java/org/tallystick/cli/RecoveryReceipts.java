package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.recovery.ShownReceipt;

/** The apps' receipts that lie in a recovery's folder. */
final class RecoveryReceipts {
    private RecoveryReceipts() {}

    /** Those that verify, by file. It names the others. */
    static Map<Path, ShownReceipt> in(Path folder, Roster roster) throws IOException {
        var shown = new TreeMap<Path, ShownReceipt>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.receipt")) {
            for (Path file : files) {
                try {
                    InvalidProofException.check(Files.isRegularFile(file), "it is not a file");
                    InvalidProofException.check(
                            Files.size(file) <= Limits.MAX_FRAME_BYTES, "it is too long for a receipt");
                    Receipt receipt = Receipt.logged(Files.readAllBytes(file), roster);
                    shown.put(
                            file,
                            new ShownReceipt(
                                    receipt.proof().batch(),
                                    receipt.provenance().proof().checkpoint().batch(),
                                    receipt.examine(roster).isConclusive()));
                } catch (InvalidProofException e) {
                    leaveOut(file, String.valueOf(e.getMessage()));
                }
            }
        }
        return shown;
    }

    /** A receipt adds no batch to the plan, so a bad one is no reason to refuse. */
    static void leaveOut(Path receipt, String reason) {
        System.err.println(SafeText.printable(receipt + " is left out, because " + reason + "."));
    }
}
