package org.tallystick.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.durable.JournalRecord;

/**
 * Says, beside the data folder, that the node has reported for a recovery which nobody has yet been seen to approve. A report
 * promises that the node votes no more in the old views. Only the folder that made it knows that, and the authority signs offline. So
 * from another folder the node could go on voting while the recovery is signed, and what was acknowledged meanwhile would be lost.
 */
public final class ReportMark {
    private final Path file;
    private final String prefix;

    public ReportMark(NodeConfig config) {
        file = Path.of(config.dataFolder().toAbsolutePath().normalize() + ".reported");
        prefix = config.seat().roster().exchange() + " ";
    }

    /** A place that cannot be written must not stand in the way of a recovery. */
    public void set(int number, Consumer<String> notes) {
        try {
            if (number > number()) {
                AtomicFile.write(file, (prefix + number + "\n").getBytes(StandardCharsets.UTF_8), AtomicFile.FOR_ALL);
            }
        } catch (IOException e) {
            notes.accept(
                    "Could not write " + file + ", so nothing stops this node from starting with another data folder."
                            + " Do not let it before the recovery is enacted, or your member must not sign.");
        }
    }

    /** A quorum has signed that recovery, so the rules for a lost disk keep the node out of the old views from now on. */
    public void clearUpTo(int approved) throws IOException {
        if (number() <= approved) {
            Files.deleteIfExists(file);
        }
    }

    /** @throws ConfigException if the node has reported from another data folder than the one with this status */
    void requireKnownTo(JournalRecord.RecoveryStatus status) {
        int number;
        try {
            number = number();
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

    /** 0 if there is no mark, or it is left over from another exchange. */
    private int number() throws IOException {
        String line = Files.exists(file)
                ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                : "";
        return line.matches(prefix + "[0-9]{1,9}") ? Integer.parseInt(line.substring(prefix.length())) : 0;
    }
}
