package org.tallystick.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.offline.FileVerdict;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.roster.Roster;

/** Where {@code tally publish} and {@code tally find} save receipts. Many share a sync of the folder, and closing it syncs the last. */
final class ReceiptFolder implements Closeable {
    private static final int MAX_UNSYNCED = 1024;

    private final Path folder;
    private final String stem;
    private final List<Path> unsynced = new ArrayList<>();

    ReceiptFolder(Path folder, String topic) throws IOException {
        this.folder = SyncedFiles.createFolders(folder);
        // A topic's name may be as long as a file's.
        this.stem = topic.substring(0, Math.min(topic.length(), 200));
    }

    void save(Receipt receipt) throws IOException {
        unsynced.add(write(receipt));
        if (unsynced.size() == MAX_UNSYNCED) {
            sync();
        }
    }

    /** A second search finds what the first has saved, though perhaps under another certificate. */
    void saveUnlessThere(Receipt receipt, Roster roster) throws IOException {
        Path usual = folder.resolve(nameOf(receipt) + ".receipt");
        boolean isThere = Files.isRegularFile(usual)
                && ProofFiles.check(Files.readAllBytes(usual), roster) instanceof FileVerdict.OfReceipt saved
                && saved.isConclusive()
                && saved.receipt().offset() == receipt.offset()
                && saved.receipt().chainHash().equals(receipt.chainHash());
        if (!isThere) {
            save(receipt);
        }
    }

    private String nameOf(Receipt receipt) {
        return stem + "-" + receipt.partition() + "-" + receipt.offset();
    }

    /** A receipt in the way may be all that proves a lost message, or another exchange's. Both are kept. */
    private Path write(Receipt receipt) throws IOException {
        String name = nameOf(receipt);
        for (int copy = 1; ; copy++) {
            Path file = folder.resolve(name + (copy == 1 ? "" : "." + copy) + ".receipt");
            try {
                Files.write(file, receipt.encode(), StandardOpenOption.CREATE_NEW);
                if (copy > 1) {
                    System.err.println(
                            name + ".receipt was there already, and was left alone. The new receipt is " + file
                                    + ". If both are of this exchange and differ in their message, it has lost the earlier one.");
                }
                return file;
            } catch (FileAlreadyExistsException taken) {
                // The next number is tried.
            }
        }
    }

    void sync() throws IOException {
        SyncedFiles.sync(unsynced);
        unsynced.clear();
    }

    @Override
    public void close() throws IOException {
        sync();
    }
}
