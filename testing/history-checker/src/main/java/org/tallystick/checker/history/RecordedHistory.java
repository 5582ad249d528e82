package org.tallystick.checker.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The files of one run, opened for replay. Different threads may replay different shards at once. */
public final class RecordedHistory implements AutoCloseable {
    public static final int SHARDS = EventBlock.PARTITION_SHARDS;

    private record Place(Path path, FileChannel file, long position, int length, int crc) {}

    private final List<FileChannel> files = new ArrayList<>();
    private final List<List<Place>> shards = new ArrayList<>();

    private RecordedHistory() {
        for (int shard = 0; shard <= EventBlock.RUN_SHARD; shard++) {
            shards.add(new ArrayList<>());
        }
    }

    /** Opens every history file in or below the directory, and throws if there is none or one is incomplete. */
    public static RecordedHistory open(Path directory) throws IOException {
        var history = new RecordedHistory();
        try (var walk = Files.walk(directory)) {
            var paths = walk.filter(path -> path.toString().endsWith(Recorder.SUFFIX))
                    .sorted()
                    .toList();
            if (paths.isEmpty()) {
                throw new IOException("There is no history file in " + directory + ", so there is nothing to judge.");
            }
            for (Path path : paths) {
                history.index(path);
            }
            return history;
        } catch (IOException e) {
            history.close();
            throw e;
        }
    }

    /** Replays the events that belong to no partition. */
    public void replayRun(Events events) throws IOException {
        replay(EventBlock.RUN_SHARD, events);
    }

    /** Replays one shard's events, file by file, each file's in the order recorded. */
    public void replay(int shard, Events events) throws IOException {
        for (Place place : shards.get(shard)) {
            byte[] bytes = read(place.path(), place.file(), place.position(), place.length());
            var crc = new CRC32C();
            crc.update(bytes);
            if ((int) crc.getValue() != place.crc()) {
                throw unusable(place.path(), "is damaged near byte " + place.position());
            }
            new EventBlockReader(bytes).replay(events);
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel file : files) {
            file.close();
        }
    }

    private void index(Path path) throws IOException {
        FileChannel file = FileChannel.open(path);
        files.add(file);
        long size = file.size();
        long position = 0;
        while (true) {
            var header = ByteBuffer.wrap(read(path, file, position, EventBlock.HEADER_BYTES));
            int shard = header.getInt(0);
            int length = header.getInt(4);
            position += EventBlock.HEADER_BYTES;
            if (shard == EventBlock.CLOSING && position == size) {
                return;
            }
            if (shard < 0 || shard > EventBlock.RUN_SHARD || length < 0 || length > size - position) {
                throw unusable(path, "is damaged or cut off near byte " + position);
            }
            shards.get(shard).add(new Place(path, file, position, length, header.getInt(8)));
            position += length;
        }
    }

    private static byte[] read(Path path, FileChannel file, long position, int length) throws IOException {
        var bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (file.read(bytes, position + bytes.position()) < 0) {
                throw unusable(path, "was never closed: the process that wrote it died or ran out of disk");
            }
        }
        return bytes.array();
    }

    private static IOException unusable(Path path, String why) {
        return new IOException(path + " " + why + ". Events are missing, so the run cannot be judged. Run it again.");
    }
}
