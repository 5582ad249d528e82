package org.tallystick.storage.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.StorageException;

/**
 * Says whose data folder this is, and in which format.
 *
 * @param salt opens every frame. It never leaves the folder, so no publisher can send bytes that pass for a frame
 */
public record FolderStamp(Digest exchange, int group, int member, long salt) {
    public static final String FILE = "stamp";
    /** That of a folder with a batch of the latest level. Each level has its own. */
    private static final int VERSION = 15;

    /** That of level 1. Its files are read as they are, and the new stamp keeps the release that wrote them from misreading later ones. */
    private static final int OLDEST_VERSION = 11;

    private static final long MAGIC = 0x54414c4c5953544bL; // "TALLYSTK"
    private static final int COPY_BYTES = 4096;
    private static final int USED_BYTES = 128;

    /** Reads the stamp and checks that it is this node's, or stamps a folder that has no data yet. */
    public static FolderStamp claim(Disk disk, Seat seat, RandomGenerator random) throws IOException {
        return claim(disk, seat, random, FormatLevel.LATEST);
    }

    /** @param firstLevel what a new folder is stamped for. The release of that level can open it until it holds a later batch */
    public static FolderStamp claim(Disk disk, Seat seat, RandomGenerator random, int firstLevel) throws IOException {
        if (!disk.list().contains(FILE)) {
            return create(
                    disk,
                    new FolderStamp(seat.roster().exchange(), seat.groupId(), seat.member(), random.nextLong()),
                    firstLevel);
        }
        byte[] bytes = bytesOn(disk);
        FolderStamp stamp = read(disk, bytes);
        stamp.requireOwner(disk, seat);
        stamp.raiseFor(FormatLevel.LOWEST_RUN, disk, bytes);
        return stamp;
    }

    /** Call it before the first batch of a level is stored. Until then the release before that level can still open the folder. */
    public void raiseFor(int level, Disk disk) throws IOException {
        raiseFor(level, disk, bytesOn(disk));
    }

    private void raiseFor(int level, Disk disk, byte[] bytes) throws IOException {
        int version = Math.max(soundCopyIn(bytes, disk).u16(), versionFor(level));
        if (!Arrays.equals(bytes, encode(version))) {
            writeTo(disk, version);
        }
    }

    private static int versionFor(int level) {
        return OLDEST_VERSION + level - FormatLevel.FIRST;
    }

    private static byte[] bytesOn(Disk disk) throws IOException {
        return BadSectors.readAround(disk, FILE, 0, 2 * COPY_BYTES);
    }

    /** Whether no later release than that of level 1 has opened the folder. */
    public static boolean isOfLevelOne(Disk disk) throws IOException {
        return soundCopyIn(bytesOn(disk), disk).u16() == OLDEST_VERSION;
    }

    /** From its version on. */
    private static ByteReader soundCopyIn(byte[] bytes, Disk disk) {
        int from = Checksums.holds(bytes, 0, USED_BYTES) ? 0 : COPY_BYTES;
        var in = new ByteReader(ByteBuffer.wrap(bytes, from, USED_BYTES));
        if (!Checksums.holds(bytes, from, from + USED_BYTES) || in.i64() != MAGIC) {
            throw unknownOwner(disk, "is damaged");
        }
        return in;
    }

    /** Whoever's it is. */
    public static FolderStamp read(Disk disk) throws IOException {
        return read(disk, bytesOn(disk));
    }

    private static FolderStamp read(Disk disk, byte[] bytes) {
        ByteReader in = soundCopyIn(bytes, disk);
        int version = in.u16();
        if (version < OLDEST_VERSION || version > VERSION) {
            throw new StorageException("""
                    %s says that the data is in format %d, and this release reads formats %d to %d.
                    Nothing was changed. Start the release that wrote it. Do not delete the folder: it holds this node's votes.\
                    """.formatted(disk.describe(FILE), version, OLDEST_VERSION, VERSION));
        }
        return new FolderStamp(Digest.read(in), in.u16(), in.u8(), in.i64());
    }

    private static FolderStamp create(Disk disk, FolderStamp stamp, int level) throws IOException {
        requireNoJournal(disk);
        // The first segment comes first, so a stamped folder with no segment has lost it.
        if (Segments.sizes(disk).isEmpty()) {
            disk.create(Segments.name(0));
        }
        stamp.writeTo(disk, versionFor(level));
        return stamp;
    }

    /** Throws as {@link #claim} would, and changes nothing. */
    public static void requireClaimable(Disk disk, Seat seat) throws IOException {
        if (disk.list().contains(FILE)) {
            read(disk).requireOwner(disk, seat);
        } else {
            requireNoJournal(disk);
        }
    }

    private static void requireNoJournal(Disk disk) throws IOException {
        if (Segments.sizes(disk).values().stream().anyMatch(size -> size > 0)) {
            throw unknownOwner(disk, "is missing");
        }
    }

    private void requireOwner(Disk disk, Seat seat) {
        if (!exchange.equals(seat.roster().exchange()) || group != seat.groupId() || member != seat.member()) {
            throw new StorageException("""
                    %s says that this data folder belongs to member %d in group %d of exchange %s,
                    but this node is member %d in group %d of exchange %s.
                    Nothing was changed. Give this node its own folder. Do not empty this one: it holds another node's votes.\
                    """.formatted(
                            disk.describe(FILE),
                            member,
                            group,
                            exchange,
                            seat.member(),
                            seat.groupId(),
                            seat.roster().exchange()));
        }
    }

    private static StorageException unknownOwner(Disk disk, String problem) {
        return new StorageException("""
                %s %s, so the journal beside it cannot be read. Nothing was changed.
                Restore that file from any backup of this folder; it never changes. Or move the folder away and start with an empty
                one: the node then fetches the log from the other members, and votes only once it is safe.\
                """.formatted(disk.describe(FILE), problem));
    }

    private void writeTo(Disk disk, int version) throws IOException {
        String draft = FILE + ".new";
        if (!disk.list().contains(draft)) {
            disk.create(draft);
        }
        disk.write(draft, 0, ByteBuffer.wrap(encode(version)));
        disk.sync(draft);
        disk.syncFolder();
        disk.rename(draft, FILE);
        disk.syncFolder();
    }

    /** Two copies, in separate blocks, because the whole journal depends on the salt. */
    private byte[] encode(int version) {
        var copy = new ByteWriter()
                .i64(MAGIC)
                .u16(version)
                .put(exchange)
                .u16(group)
                .u8(member)
                .i64(salt);
        copy.raw(new byte[USED_BYTES - Checksums.BYTES - copy.size()]);
        Checksums.append(copy, 0);
        byte[] block = Arrays.copyOf(copy.toArray(), COPY_BYTES);
        return new ByteWriter().raw(block).raw(block).toArray();
    }
}
