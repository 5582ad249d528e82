package org.tallystick.cli;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.SealedRecord;
import org.tallystick.client.offline.ProofFiles;
import org.tallystick.client.offline.ProvenMessage;
import org.tallystick.config.AtomicFile;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;

/**
 * The keys of an encrypted export's messages, in a file beside it. Each opens one message, and proves itself by doing so. An export can
 * thus be handed on with or without them.
 */
final class ExportKeys implements Closeable {
    private static final String SUFFIX = ".keys";
    private static final byte[] FIRST_LINE = "tallystick-keys-1\n".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] NO_KEY = new byte[SealedRecord.KEY_BYTES];
    private static final int ASKED_AT_ONCE = 256;

    private final DataInputStream in;
    private final long firstOffset;
    private final long endOffset;
    private long nextOffset;

    /** @throws MalformedException unless the file is whole */
    ExportKeys(Path file) throws IOException {
        int headBytes = FIRST_LINE.length + 2 * Long.BYTES;
        in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
        try {
            var head = new ByteReader(in.readNBytes(headBytes));
            MalformedException.require(head.skipIfNext(FIRST_LINE), "its first line is wrong");
            firstOffset = head.u64();
            endOffset = head.u64();
            long keyBytes = Files.size(file) - headBytes;
            MalformedException.require(
                    keyBytes % NO_KEY.length == 0 && keyBytes / NO_KEY.length == endOffset - firstOffset,
                    "it does not have a key for each of its offsets");
        } catch (MalformedException | IOException e) {
            in.close();
            throw e;
        }
        nextOffset = firstOffset;
    }

    static Path besides(Path export) {
        return export.resolveSibling(export.getFileName() + SUFFIX);
    }

    static boolean belongsToOneOf(Set<Path> exports, Path file) {
        String name = file.toString();
        return name.endsWith(SUFFIX) && exports.contains(Path.of(name.substring(0, name.length() - SUFFIX.length())));
    }

    static boolean belongsToAnExport(Path file) {
        String name = file.getFileName().toString();
        return name.endsWith(".export" + SUFFIX)
                && Files.isRegularFile(file.resolveSibling(name.substring(0, name.length() - SUFFIX.length())));
    }

    /**
     * Call it for messages in order. One that it has no key for stays sealed.
     *
     * @throws MalformedException if its key is wrong
     */
    ProvenMessage open(ProvenMessage message) throws IOException {
        if (!message.isSealed() || message.offset() < firstOffset || message.offset() >= endOffset) {
            return message;
        }
        in.skipNBytes((message.offset() - nextOffset) * NO_KEY.length);
        nextOffset = message.offset() + 1;
        byte[] key = in.readNBytes(NO_KEY.length);
        try {
            return Arrays.equals(key, NO_KEY) ? message : message.openedWith(key);
        } catch (MalformedException e) {
            throw new MalformedException("its key for offset " + message.offset() + " does not open that message");
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    /** Writes those of just these offsets, and returns how many of the messages no key opens. */
    static long write(Path export, long firstOffset, long endOffset, TallyClient client) throws IOException {
        Path file = Files.createFile(
                besides(export),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(AtomicFile.FOR_OWNER)));
        try (var out = new BufferedOutputStream(Files.newOutputStream(file));
                InputStream in = Files.newInputStream(export)) {
            out.write(new ByteWriter()
                    .raw(FIRST_LINE)
                    .i64(firstOffset)
                    .i64(endOffset)
                    .toArray());
            var asker = new KeyAsker(firstOffset, endOffset, client, out);
            if (!ProofFiles.checkTelling(in, client.roster(), asker).isConclusive()) {
                throw new CommandException(export + " does not read back as it was written. Check the disk.");
            }
            asker.drain();
            return asker.unopened;
        }
    }

    private static final class KeyAsker implements ProofFiles.Listener {
        private final long firstOffset;
        private final long endOffset;
        private final TallyClient client;
        private final OutputStream out;
        private final List<CompletableFuture<byte[]>> asked = new ArrayList<>();
        private long unopened;

        KeyAsker(long firstOffset, long endOffset, TallyClient client, OutputStream out) {
            this.firstOffset = firstOffset;
            this.endOffset = endOffset;
            this.client = client;
            this.out = out;
        }

        @Override
        public boolean wantsMessages() {
            return true;
        }

        @Override
        public void onMessage(ProvenMessage message) throws IOException {
            if (message.offset() >= firstOffset && message.offset() < endOffset) {
                asked.add(client.keyOf(message));
            }
            if (asked.size() == ASKED_AT_ONCE) {
                drain();
            }
        }

        void drain() throws IOException {
            for (CompletableFuture<byte[]> key : asked) {
                try {
                    out.write(key.join());
                } catch (CompletionException e) {
                    if (!(e.getCause() instanceof ClientException refusal && refusal.failure() == Failure.UNREADABLE)) {
                        throw e;
                    }
                    out.write(NO_KEY);
                    unopened++;
                }
            }
            asked.clear();
        }
    }
}
