package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;
import org.tallystick.ledger.roster.Group;
import org.tallystick.storage.device.Disk;

/**
 * Reads what a {@link RecordWriter} wrote: whole frames in their order, or one proof by itself. It remembers the leaves that it has
 * met lately, and fetches any others from the disk. One thread at a time uses it.
 */
public final class RecordReader {
    private final Disk disk;
    private final AppNumbers apps;
    private final String prefix;
    private final LinkedHashMap<Long, Leaves> bundles = new LinkedHashMap<>();
    private int knownLeaves;

    // What is being read, and where it lies in the journal.
    private byte[] bytes = {};
    private long origin;
    private ByteReader in = new ByteReader(bytes);

    private JournalFrame.Builder frame = new JournalFrame.Builder();
    private @Nullable BatchNote lastHeld;
    private @Nullable Leaves lastLocked;

    public RecordReader(Disk disk, AppNumbers apps) {
        this(disk, apps, "");
    }

    /** @param prefix that of the segments which were set aside together */
    RecordReader(Disk disk, AppNumbers apps, String prefix) {
        this.prefix = prefix;
        this.disk = disk;
        this.apps = apps;
    }

    /** The body has passed its checksum. If it is tried before its apps have their numbers, it throws and may be tried again. */
    JournalFrame readFrame(FrameHeader header, byte[] body) throws IOException {
        begin(body, header.position() + FrameHeader.BYTES);
        frame = new JournalFrame.Builder();
        lastHeld = null;
        lastLocked = null;
        while (in.remaining() > 0) {
            readRecord();
        }
        return frame.build(header);
    }

    /** Reads one record of proofs back, and throws {@link MalformedException} if it is not as it was written. */
    public FrameEntry.Proofs readProofs(Extent record) throws IOException {
        begin(Segments.read(disk, record.position(), record.length()), record.position());
        FrameEntry.Proofs proofs = readProofs(in.u8(), 0);
        MalformedException.require(in.remaining() == 0, "another record lies in its place");
        return proofs;
    }

    /** The same for one that may begin there, among bytes that lay at that position. */
    FrameEntry.Proofs readProofs(byte[] among, long position, int start) throws IOException {
        begin(among, position);
        in.skip(start);
        return readProofs(in.u8(), start);
    }

    private String fileOf(long position) {
        String plain = Segments.fileOf(position);
        return !prefix.isEmpty() && disk.exists(prefix + plain) ? prefix + plain : plain;
    }

    private void begin(byte[] next, long position) {
        bytes = next;
        origin = position;
        in = new ByteReader(next);
    }

    private void readRecord() throws IOException {
        int start = in.position();
        int type = in.u8();
        switch (type) {
            case RecordType.LEAVES -> {
                Leaves leaves = Leaves.read(in);
                remember(finishRecord(start, 0).position(), leaves);
            }
            case RecordType.BACKED -> readBacked();
            case RecordType.ATTESTED -> {
                Leaves leaves = readNamedLeaves();
                frame.add(new FrameEntry.OwnVotes(true, leaves, readIndexes(leaves)));
            }
            case RecordType.PROVEN, RecordType.ADOPTED, RecordType.PROVEN_WITH_LEAVES ->
                frame.add(readProofs(type, start));
            case RecordType.HELD -> lastHeld = readHeld(start, null);
            case RecordType.PREPARED -> frame.add(FrameEntry.OwnVotes.on(false, Leaf.read(in)));
            case RecordType.COMMITTED -> frame.add(FrameEntry.OwnVotes.on(true, Leaf.read(in)));
            case RecordType.PREPARED_LAST_HELD -> {
                BatchNote batch = referredTo(lastHeld);
                var leaf = new Leaf(batch.partition(), VarLongs.read(in), batch.height(), batch.hash());
                frame.add(FrameEntry.OwnVotes.on(false, leaf));
            }
            case RecordType.COMMITTED_LAST_LOCKED -> {
                Leaves leaves = referredTo(lastLocked);
                frame.add(FrameEntry.OwnVotes.on(true, leaves.leaf(VarLongs.readUpTo(in, leaves.size() - 1))));
            }
            default -> frame.add(new FrameEntry.Other(readOther(type)));
        }
    }

    private JournalRecord readOther(int type) {
        return switch (type) {
            case RecordType.VIEW -> new JournalRecord.View(in.u32(), in.i64(), in.i64());
            case RecordType.RELEASED -> new JournalRecord.Released(in.u32(), Digest.read(in));
            case RecordType.SKIPPED -> new JournalRecord.Skipped(LogStart.read(in));
            case RecordType.RESUMED -> new JournalRecord.Resumed(ResumePoint.read(in));
            case RecordType.COUNTER -> new JournalRecord.Counter(in.i64());
            case RecordType.WITNESSED_UNCHECKED ->
                new JournalRecord.WitnessedUnchecked(Signed.read(in, Statement.Progress.class));
            case RecordType.WITNESSED -> new JournalRecord.Witnessed(Signed.read(in, Statement.Progress.class));
            case RecordType.AMNESIA -> new JournalRecord.Amnesia(in.bool());
            case RecordType.RECOVERY_STATUS -> JournalRecord.RecoveryStatus.read(in);
            case RecordType.STARTS -> JournalRecord.Starts.read(in);
            default -> throw new MalformedException("unknown kind of journal record");
        };
    }

    private void readBacked() throws IOException {
        Leaves leaves = readNamedLeaves();
        BitSet held = readIndexes(leaves);
        BitSet prepared = readIndexes(leaves);
        for (int i = held.nextSetBit(0); i >= 0; i = held.nextSetBit(i + 1)) {
            int start = in.position();
            MalformedException.require(in.u8() == RecordType.HELD, "a bundle lacks a batch");
            readHeld(start, leaves.hashAt(i));
        }
        frame.add(new FrameEntry.OwnVotes(false, leaves, prepared));
    }

    private BatchNote readHeld(int start, @Nullable Digest hash) {
        BatchNote batch = PackedBatch.skim(bytes, in, hash, apps);
        frame.hold(batch, origin + start, in.position() - start);
        return batch;
    }

    private FrameEntry.Proofs readProofs(int type, int start) throws IOException {
        return switch (type) {
            case RecordType.PROVEN -> readProven(start);
            case RecordType.ADOPTED -> FrameEntry.Proofs.of(QuorumProof.read(in), finishRecord(start, 0));
            case RecordType.PROVEN_WITH_LEAVES -> readProvenWithLeaves(start);
            default -> throw new MalformedException("no proof lies there");
        };
    }

    private FrameEntry.Proofs readProven(int start) throws IOException {
        Leaves leaves = readNamedLeaves();
        Phase phase = Phase.read(in);
        int size = in.u8();
        BitSet indexes = readIndexes(leaves);
        var votes = new ArrayList<SignedVote>();
        int meant = 0;
        for (int left = VarLongs.readUpTo(in, Group.MAX_SIZE * Limits.MAX_BUNDLE_LEAVES); left > 0; left--) {
            LeafSet supported = LeafSet.read(in);
            int signer = in.u8();
            MerklePath path = MerklePath.read(in);
            int back = VarLongs.readUpTo(in, Segments.offsetOf(origin + start));
            byte[] signature = back == 0 ? in.raw(Signature.BYTES) : fetch(origin + start - back, Signature.BYTES);
            meant = Checksums.mix(meant, back == 0 ? 0 : Checksums.of(signature, 0, signature.length));
            votes.add(new SignedVote(supported, new StatementProof(signer, path, new Signature(signature))));
        }
        return proofs(phase, leaves, indexes, votes, size, finishRecord(start, meant));
    }

    private FrameEntry.Proofs readProvenWithLeaves(int start) {
        Phase phase = Phase.read(in);
        Leaves leaves = Leaves.read(in);
        List<SignedVote> votes = in.list(Group.MAX_SIZE * Limits.MAX_BUNDLE_LEAVES, SignedVote::read);
        int size = in.u8();
        lastLocked = phase == Phase.PREPARE ? leaves : lastLocked;
        return proofs(phase, leaves, readIndexes(leaves), votes, size, finishRecord(start, 0));
    }

    private static FrameEntry.Proofs proofs(
            Phase phase, Leaves leaves, BitSet indexes, List<SignedVote> votes, int size, Extent record) {
        return new FrameEntry.Proofs(
                phase,
                leaves,
                indexes,
                index -> new Quorum(phase, leaves.bundle(), votes, size).proofOf(index),
                record);
    }

    private Extent finishRecord(int start, int meant) {
        in.skip(Checksums.BYTES);
        MalformedException.require(Checksums.holds(bytes, start, in.position(), meant), "the checksum is wrong");
        return new Extent(origin + start, in.position() - start);
    }

    private BitSet readIndexes(Leaves leaves) {
        BitSet indexes = BitSet.valueOf(in.bytes(Limits.MAX_BUNDLE_LEAVES / Byte.SIZE));
        MalformedException.require(indexes.length() <= leaves.size(), "a leaf is outside its bundle");
        return indexes;
    }

    private Leaves readNamedLeaves() throws IOException {
        int segment = Segments.segmentOf(origin) - VarLongs.readUpTo(in, Segments.segmentOf(origin));
        long position = Segments.position(segment, VarLongs.readUpTo(in, Integer.MAX_VALUE));
        int length = VarLongs.readUpTo(in, Leaves.MOST_RECORD_BYTES);
        Leaves leaves = bundles.get(position);
        if (leaves == null) {
            // Damage can name any segment, and must not pass for a file that cannot be opened.
            MalformedException.require(disk.exists(fileOf(position)), "a vote names a segment that is not there");
            byte[] record = fetch(position, length);
            MalformedException.require(
                    Checksums.holds(record, 0, length) && record[0] == RecordType.LEAVES,
                    "the leaves that a vote names are damaged");
            leaves = Leaves.read(new ByteReader(record, 1, length - 1));
            remember(position, leaves);
        }
        return leaves;
    }

    private void remember(long position, Leaves leaves) {
        knownLeaves += bundles.put(position, leaves) == null ? leaves.size() : 0;
        while (knownLeaves > RecordWriter.MAX_KNOWN_LEAVES && bundles.size() > 1) {
            knownLeaves -= bundles.pollFirstEntry().getValue().size();
        }
    }

    private byte[] fetch(long position, int length) throws IOException {
        long at = position - origin;
        return at >= 0 && at + length <= bytes.length
                ? Arrays.copyOfRange(bytes, (int) at, (int) at + length)
                : Segments.read(disk, fileOf(position), position, length);
    }

    private static <T> T referredTo(@Nullable T earlier) {
        if (earlier == null) {
            throw new MalformedException("a vote refers to a record that is not there");
        }
        return earlier;
    }
}
