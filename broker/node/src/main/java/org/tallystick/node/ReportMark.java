package org.tallystick.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.JournalRecord;

/**
 * Says, outside the data folder, that the node has reported for a recovery which nobody has yet been seen to approve. A report
 * promises that the node votes no more in the old views. Only the folder that made it knows that, and the authority signs offline. So
 * from another folder the node could go on voting while the recovery is signed, and what was acknowledged meanwhile would be lost.
 *
 * <p>The mark beside the configuration is required, since a configuration can name a data folder anywhere. Another beside the data folder
 * stops a copy of the configuration too. They are named after the seat, since another data folder may have another name.
 */
public final class ReportMark {
    private final Path besideConfiguration;
    private final List<Path> files;

    public ReportMark(NodeConfig config) {
        String name = config.seatName() + ".reported";
        besideConfiguration = config.file().toAbsolutePath().normalize().resolveSibling(name);
        files = Stream.of(config.dataFolder().toAbsolutePath().normalize().resolveSibling(name), besideConfiguration)
                .distinct()
                .toList();
    }

    /** @throws ConfigException if the mark beside the configuration is missing. The report must then not leave this machine */
    public void set(int number) {
        for (Path file : files) {
            try {
                if (number > numberIn(file)) {
                    AtomicFile.write(file, (number + "\n").getBytes(StandardCharsets.UTF_8), AtomicFile.FOR_ALL);
                }
            } catch (IOException e) {
                if (file.equals(besideConfiguration)) {
                    throw new ConfigException("No report was written, because this command cannot write " + file
                            + ". Without that file nothing stops the node from voting with another data folder. The node is halted."
                            + " As the owner of that folder, run `echo " + number + " > " + file + " && chmod 644 "
                            + file
                            + " && sync`. Then report again with the same number.");
                }
            }
        }
    }

    /** A quorum has signed that recovery, so the rules for a lost disk keep the node out of the old views from now on. */
    public void clearUpTo(int approved, Consumer<String> notes) {
        for (Path file : files) {
            try {
                if (Files.isRegularFile(file) && numberIn(file) <= approved) {
                    Files.delete(file);
                }
            } catch (IOException e) {
                notes.accept("Could not delete " + file + ". Delete it, or the node will refuse an empty data folder.");
            }
        }
    }

    boolean exists() {
        return files.stream().anyMatch(Files::isRegularFile);
    }

    /** @throws ConfigException if the node has reported from another data folder than the one with this status */
    void requireKnownTo(JournalRecord.RecoveryStatus status) {
        for (Path file : files) {
            int number;
            try {
                number = numberIn(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (number > Math.max(status.reportedFor(), status.enacted().number())) {
                throw new ConfigException(
                        "This node has reported for recovery " + number + " from another data folder, as " + file
                                + " shows. If it voted now, that recovery could lose acknowledged messages. Put that folder back, or run"
                                + " `tally recover report` or `tally recover enact` on this one. Delete the file only if your member has not"
                                + " signed that recovery and never will.");
            }
        }
    }

    /** 0 if there is no mark. */
    private static int numberIn(Path file) throws IOException {
        String line = Files.isRegularFile(file)
                ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                : "";
        return line.matches("[0-9]{1,9}") ? Integer.parseInt(line) : 0;
    }
}
