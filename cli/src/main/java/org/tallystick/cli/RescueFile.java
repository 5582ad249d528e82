package org.tallystick.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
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
    static final String OUT = "A new file, for one line of JSON for each message.";

    private final Path file;
    private final Path draft;
    private final Roster roster;
    private final SealedLines sealed;
    private final OutputStream out;
    private final SortedMap<Integer, Long> counts = new TreeMap<>();

    RescueFile(Path file, Roster roster, SealedLines sealed) throws IOException {
        if (Files.exists(file)) {
            throw new CommandException(file + " already exists, and was left alone. Choose another file with --out.");
        }
        this.file = file;
        this.roster = roster;
        this.sealed = sealed;
        draft = Files.createTempFile(file.toAbsolutePath().resolveSibling("."), ".draft", null);
        out = new BufferedOutputStream(Files.newOutputStream(draft));
    }

    @Override
    public void add(Rescue.Found found) throws IOException {
        List<byte[]> records = found.slice().records().toList();
        for (int i = 0; i < records.size(); i++) {
            add(MessageLines.json(found, i, records.get(i), roster));
        }
    }

    void add(ObjectNode line) throws IOException {
        sealed.open(line);
        out.write(line.toString().getBytes(StandardCharsets.UTF_8));
        out.write('\n');
        counts.merge(line.path("partitionId").intValue(), 1L, Long::sum);
    }

    @Override
    public void sync() throws IOException {
        out.close();
        SyncedFiles.sync(List.of(draft));
        SyncedFiles.sync(List.of(Files.move(draft, file)));
    }

    String summary(String whyEmpty) {
        var text = new StringBuilder();
        counts.forEach((partition, count) ->
                text.append("Partition ID " + partition + ": " + SafeText.count(count, "message") + "\n"));
        return text + sealed.summary() + "Wrote " + file + (counts.isEmpty() ? ", which is empty. " + whyEmpty : ".");
    }

    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(draft);
        }
    }
}
