package org.tallystick.storage.state;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.ImmutableFile;
import org.tallystick.storage.device.NumberedFiles;
import org.tallystick.storage.device.SpareFiles;
import org.tallystick.storage.journal.FrameHeader;

/** The last two state files, each named by the frame that it covers. The older is there in case the newer rots. */
public final class StateFiles {
    private static final NumberedFiles NAMES = new NumberedFiles("state-", 18);

    private final Disk disk;
    private final SpareFiles spareFiles;
    private final ArrayDeque<Long> kept;

    /** Recovery must act on the loss that a damaged file implies before it removes the evidence. */
    private final List<Long> damaged = new ArrayList<>();

    public StateFiles(Disk disk, SpareFiles spareFiles) throws IOException {
        this.spareFiles = spareFiles;
        this.disk = disk;
        this.kept = new ArrayDeque<>(NAMES.list(disk));
    }

    public StateImage loadNewest(Consumer<String> notes) throws IOException {
        while (!kept.isEmpty()) {
            String file = NAMES.name(kept.getLast());
            try {
                return StateImage.read(new StatePieces.Reader(disk, file));
            } catch (MalformedException e) {
                notes.accept(disk.describe(file) + " is damaged (" + e.getMessage()
                        + "). The node starts from an earlier state.");
                damaged.add(kept.removeLast());
            }
        }
        return StateImage.EMPTY;
    }

    /** Whether a damaged file shows that the journal once went on after this frame. */
    public boolean knowOfFramesAfter(FrameHeader last) {
        return damaged.stream().anyMatch(sequence -> sequence > last.sequence());
    }

    /** Whether a file that was found damaged can be loaded now. */
    public boolean isAnyDamageGone() throws IOException {
        for (long sequence : damaged) {
            try {
                var _ = StateImage.read(new StatePieces.Reader(disk, NAMES.name(sequence)));
                return true;
            } catch (MalformedException stillDamaged) {
                // The next may have recovered.
            }
        }
        return false;
    }

    public void deleteDamaged() throws IOException {
        for (long sequence : damaged) {
            disk.delete(NAMES.name(sequence));
            disk.syncFolder();
        }
        damaged.clear();
    }

    /** Their open blocks may be in no other file. */
    public void setDamagedAside(String prefix) throws IOException {
        for (long sequence : damaged) {
            disk.rename(NAMES.name(sequence), prefix + NAMES.name(sequence));
            disk.syncFolder();
        }
        damaged.clear();
    }

    /** Describes the newest file if a restart could not read it. */
    Optional<String> newestIfDamaged() {
        if (kept.isEmpty()) {
            return Optional.empty();
        }
        String file = NAMES.name(kept.getLast());
        try {
            new StatePieces.Reader(disk, file).skipRest();
            return Optional.empty();
        } catch (IOException | MalformedException e) {
            return Optional.of(disk.describe(file));
        }
    }

    void save(PendingImage image) throws IOException {
        var file = new StatePieces.Writer(new ImmutableFile(
                disk, NAMES.name(image.lastFrame().sequence()), spareFiles.take(SpareFiles.Kind.STATE)));
        image.writeTo(file);
        file.finish();
        // With no frame since the last save, the file has replaced a damaged one of the same name.
        kept.remove(image.lastFrame().sequence());
        kept.add(image.lastFrame().sequence());
        while (kept.size() > 2) {
            spareFiles.retire(NAMES.name(kept.removeFirst()), SpareFiles.Kind.STATE);
        }
    }
}
