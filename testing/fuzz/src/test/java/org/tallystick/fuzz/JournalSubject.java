package org.tallystick.fuzz;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.fuzz.subject.Subject;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Batch;
import org.tallystick.storage.Store;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.RecordWriter;
import org.tallystick.storage.journal.Segments;

/**
 * Recovery from a journal with any damage, and from a frame that holds any bytes under a right checksum. After damage,
 * only true batches come back, and more than the last frame is never lost without amnesia.
 */
final class JournalSubject implements Subject {
    private static final int DAMAGE = 0;
    private static final int FRAME_BODY = 1;
    private static final int STEP_BYTES = 5;

    private enum Blow {
        CHANGE_BYTE,
        FILL_SECTOR,
        MISPLACE_SECTOR,
        DELETE_FILE,
        DELETE_INDEX,
        SHORTEN_FILE
    }

    private final MemoryFolder filled = MemoryFolder.filled();
    private final long lastCounter = filled.copy().open().recovered().counter();

    @Override
    public List<byte[]> seeds() {
        var seeds = new ArrayList<byte[]>();
        for (int action = 0; action < Blow.values().length; action++) {
            seeds.add(new byte[] {DAMAGE, (byte) action, 1, 0, 60, 9});
        }
        for (List<JournalRecord> records : MemoryFolder.appends().subList(0, 3)) {
            var body = new ByteWriter();
            var codec = new RecordWriter(new AppNumbers());
            records.forEach(record -> codec.write(body, FrameHeader.BYTES, record));
            seeds.add(Subject.choosing(FRAME_BODY, body.toArray()));
        }
        return seeds;
    }

    @Override
    public void run(byte[] input) throws IOException {
        if (Subject.choiceOf(input, 2) == DAMAGE) {
            recoverFromDamage(new ByteReader(Subject.restOf(input)));
        } else {
            recoverFromFrame(Subject.restOf(input));
        }
    }

    private void recoverFromDamage(ByteReader steps) throws IOException {
        MemoryFolder folder = filled.copy();
        var blows = new ArrayList<Blow>();
        while (steps.remaining() >= STEP_BYTES && !folder.files.isEmpty()) {
            blows.add(Blow.values()[steps.u8() % Blow.values().length]);
            damage(
                    folder,
                    blows.getLast(),
                    folder.list().get(steps.u8() % folder.files.size()),
                    steps.u16(),
                    steps.u8());
        }
        Store store;
        try {
            store = folder.open();
        } catch (StorageException e) {
            Subject.require(
                    String.valueOf(e.getMessage()).startsWith(FolderStamp.FILE),
                    "only a lost stamp may stop a start: " + e);
            return;
        }
        RecoveredState state = store.recovered();
        for (Batch batch : MemoryFolder.readAll(store, state)) {
            Subject.require(Recording.HONEST.isInLog(batch.header()), "a damaged batch was returned as good");
        }
        // Several blows, or one that shortens a file, can remove every trace of the newest frames. Only peers can tell.
        if (blows.size() == 1 && blows.getFirst() != Blow.SHORTEN_FILE) {
            Subject.require(state.hasAmnesia() || state.counter() >= lastCounter - 1, "votes were lost in silence");
        }
        store.appendAndSync(List.of(new JournalRecord.Counter(99)));
        RecoveredState again = folder.open().recovered();
        Subject.require(again.counter() == 99 || again.hasAmnesia(), "an append after the repair was lost in silence");
    }

    private static void damage(MemoryFolder folder, Blow blow, String file, int position, int value)
            throws IOException {
        byte[] bytes = folder.bytesOf(file).clone();
        int at = position % Math.max(1, bytes.length);
        int sector = at - at % Disk.SECTOR_BYTES;
        int length = Math.min(Disk.SECTOR_BYTES, bytes.length - sector);
        folder.files.put(file, bytes);
        switch (blow) {
            case CHANGE_BYTE -> Arrays.fill(bytes, at, Math.min(at + 1, bytes.length), (byte) value);
            case FILL_SECTOR -> Arrays.fill(bytes, sector, sector + length, (byte) value);
            case MISPLACE_SECTOR ->
                System.arraycopy(
                        bytes, sector, bytes, Math.min(value * Disk.SECTOR_BYTES, bytes.length - length), length);
            case DELETE_FILE -> folder.delete(file);
            case DELETE_INDEX -> folder.clear();
            case SHORTEN_FILE -> folder.truncate(file, at);
        }
    }

    private static void recoverFromFrame(byte[] body) throws IOException {
        var folder = new MemoryFolder();
        long salt = FolderStamp.claim(folder, MemoryFolder.SEAT, new Random(1)).salt();
        int frameBytes = Math.ceilDiv(FrameHeader.BYTES + body.length, Disk.SECTOR_BYTES) * Disk.SECTOR_BYTES;
        var frame = new ByteWriter()
                .i64(salt)
                .put(new FrameHeader(1, 0, body.length, frameBytes, Checksums.of(body, 0, body.length)));
        Checksums.append(frame, 0);
        folder.files.put(Segments.name(0), Arrays.copyOf(frame.raw(body).toArray(), frameBytes));
        folder.create(Segments.name(1));
        for (int start = 0; start < 2; start++) {
            try {
                Store store = folder.open();
                MemoryFolder.readAll(store, store.recovered());
            } catch (StorageException e) {
                Subject.require(String.valueOf(e.getMessage()).contains("cannot read it"), "an unclear error: " + e);
            }
        }
    }
}
