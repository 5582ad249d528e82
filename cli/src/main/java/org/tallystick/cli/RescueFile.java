package org.tallystick.cli;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.recovery.Rescue;

/** Rescued messages, one on each line. Only its owner can read the file, which gets its name once it is whole. */
final class RescueFile implements Rescue.Sink, Closeable {
    private final Path file;
    private final Path draft;
    private final Roster roster;
    private final OutputStream out;
    private final SortedMap<Integer, Long> counts = new TreeMap<>();

    RescueFile(Path file, Roster roster) throws IOException {
        if (Files.exists(file)) {
            throw new CommandException(file + " already exists, and was left alone. Choose another file with --out.");
        }
        this.file = file;
        this.roster = roster;
        draft = Files.createTempFile(file.toAbsolutePath().resolveSibling("."), ".draft", null);
        out = new BufferedOutputStream(Files.newOutputStream(draft));
    }

    @Override
    public void add(Rescue.Found found) throws IOException {
        List<byte[]> records = found.slice().records().toList();
        for (int i = 0; i < records.size(); i++) {
            out.write(MessageLines.json(found, i, records.get(i), roster));
            out.write('\n');
        }
        counts.merge(found.batch().partition(), (long) records.size(), Long::sum);
    }

    @Override
    public void sync() throws IOException {
        out.close();
        SyncedFiles.sync(List.of(draft));
        SyncedFiles.sync(List.of(Files.move(draft, file)));
    }

    String summary() {
        var text = new StringBuilder();
        counts.forEach((partition, count) ->
                text.append("Partition ID " + partition + ": " + SafeText.count(count, "message") + "\n"));
        return text + "Wrote " + file
                + (counts.isEmpty()
                        ? ", which is empty. This node holds no intact message that the recovery gives up."
                        : ".");
    }

    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(draft);
        }
    }
}
