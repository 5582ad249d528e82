package org.tallystick.storage.journal;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.StatementProof;

/**
 * Writes records, frame after frame. A bundle's leaves are written once, and all votes on it name that record and a set of bits. A
 * signature is written once in a frame, although it covers the votes on every leader's bundle. What is read back singly, which is
 * batches, leaves and proofs, ends in its own checksum. One thread at a time uses it.
 */
public final class RecordWriter {
    /** A single leaf's vote takes about as much room as this many leaves of a bundle. */
    private static final int LEAVES_PER_VOTE = 2;

    /** Bounds the memory for bundles that are never certified whole. One that has been forgotten is written again. */
    static final int MAX_KNOWN_LEAVES = 1 << 16;

    private static final int MAX_KNOWN_BUNDLES = 1 << 10;

    private record Known(Leaves leaves, Extent record) {}

    private record Written(long position, int checksum) {}

    private final AppNumbers apps;
    private final LinkedHashMap<BundleId, Known> bundles = new LinkedHashMap<>();
    private final Map<Signature, Written> signatures = new HashMap<>();
    private int knownLeaves;
    private JournalFrame.Builder frame = new JournalFrame.Builder();
    private @Nullable Batch lastHeld;

    /** The position in the journal of the first byte of the buffer that is being written to. */
    private long origin;

    /** Keeps the compiler from leaving the reads out. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    public RecordWriter(AppNumbers apps) {
        this.apps = apps;
    }

    /** No later record names an earlier one. An unfinished frame is given up. */
    void forgetAll() {
        bundles.clear();
        knownLeaves = 0;
        beginFrame();
    }

    JournalFrame finishFrame(FrameHeader header) {
        JournalFrame finished = frame.build(header);
        beginFrame();
        return finished;
    }

    private void beginFrame() {
        frame = new JournalFrame.Builder();
        signatures.clear();
        lastHeld = null;
    }

    /** @param outPosition where the first byte of {@code out} will lie in the journal */
    public void write(ByteWriter out, long outPosition, JournalRecord record) {
        origin = outPosition;
        // The frequent kinds are outside the switch, which is slow until it has been fully compiled.
        if (record instanceof JournalRecord.Backed backed) {
            writeBacked(out, backed);
        } else if (record instanceof JournalRecord.Attested attested) {
            writeAttested(out, attested);
        } else if (record instanceof JournalRecord.Proven(Quorum quorum, BitSet indexes)) {
            writeProven(out, quorum, indexes);
        } else if (record instanceof JournalRecord.Held(Batch batch)) {
            writeHeld(out, batch);
        } else if (record instanceof JournalRecord.Prepared(Leaf leaf)) {
            writePrepared(out, leaf);
        } else if (record instanceof JournalRecord.Committed(Leaf leaf)) {
            out.u8(RecordType.COMMITTED).put(leaf);
            frame.add(FrameEntry.OwnVotes.on(true, leaf));
        } else if (record instanceof JournalRecord.Adopted(QuorumProof proof)) {
            int start = out.size();
            Checksums.append(out.u8(RecordType.ADOPTED).put(proof), start);
            frame.add(FrameEntry.Proofs.of(proof, extentFrom(start, out)));
        } else {
            writeOther(out, record);
            frame.add(new FrameEntry.Other(record));
        }
    }

    private void writeBacked(ByteWriter out, JournalRecord.Backed backed) {
        BitSet held = backed.held();
        if (!isWorthNaming(
                backed.bundle(), Math.max(held.cardinality(), backed.prepared().cardinality()))) {
            writeSingly(out, backed);
            return;
        }
        Known bundle = known(out, backed.bundle());
        name(out.u8(RecordType.BACKED), bundle);
        out.bytes(held.toByteArray()).bytes(backed.prepared().toByteArray());
        prefetch(backed.batches(), held);
        for (int i = held.nextSetBit(0); i >= 0; i = held.nextSetBit(i + 1)) {
            pack(out, backed.batches().get(i));
        }
        frame.add(new FrameEntry.OwnVotes(false, bundle.leaves, backed.prepared()));
    }

    /** Other cores made the batches, and each leads to its slice, its bytes and its app. In short loops those misses overlap. */
    private void prefetch(List<Batch> batches, BitSet held) {
        var slices = new Slice[held.cardinality()];
        int count = 0;
        long read = 0;
        for (int i = held.nextSetBit(0); i >= 0; i = held.nextSetBit(i + 1)) {
            Batch batch = batches.get(i);
            read += batch.height() + batch.parentWord(0) + batch.hashWord(0);
            if (!batch.isCheckpoint()) {
                slices[count++] = batch.slice(0);
            }
        }
        var hashCodes = new int[count];
        for (int i = 0; i < count; i++) {
            read += slices[i].firstSequence() + slices[i].rowHash() + slices[i].instance();
            hashCodes[i] = slices[i].credentialHashCode();
        }
        for (int hashCode : hashCodes) {
            read += apps.prefetch(hashCode);
        }
        prefetched += read;
    }

    private void writeAttested(ByteWriter out, JournalRecord.Attested attested) {
        if (!isWorthNaming(attested.bundle(), attested.indexes().cardinality())) {
            writeSingly(out, attested);
            return;
        }
        Known bundle = known(out, attested.bundle());
        name(out.u8(RecordType.ATTESTED), bundle);
        out.bytes(attested.indexes().toByteArray());
        frame.add(new FrameEntry.OwnVotes(true, bundle.leaves, attested.indexes()));
    }

    /** A liar can have a large bundle voted on a leaf at a time, and each vote must not cost all its leaves (P9). */
    private boolean isWorthNaming(Bundle bundle, int votes) {
        return votes * LEAVES_PER_VOTE >= bundle.size() || bundles.containsKey(bundle.id());
    }

    private void writeSingly(ByteWriter out, JournalRecord record) {
        JournalRecord.singly(List.of(record)).forEach(single -> write(out, origin, single));
    }

    private void writeProven(ByteWriter out, Quorum quorum, BitSet indexes) {
        Known bundle = known(out, quorum.bundle());
        int start = out.size();
        name(out.u8(RecordType.PROVEN), bundle);
        out.u8(quorum.phase().ordinal()).u8(quorum.size()).bytes(indexes.toByteArray());
        VarLongs.write(out, quorum.votes().size());
        int meant = 0;
        for (SignedVote vote : quorum.votes()) {
            StatementProof proof = vote.statementProof();
            out.put(vote.leaves()).u8(proof.signer()).put(proof.path());
            meant = Checksums.mix(meant, writeSignature(out, proof.signature(), origin + start));
        }
        Checksums.append(out, start, meant);
        frame.add(
                new FrameEntry.Proofs(quorum.phase(), bundle.leaves, indexes, quorum.proofs(), extentFrom(start, out)));
        if (quorum.phase() == Phase.ATTEST && indexes.cardinality() == bundle.leaves.size()) {
            bundles.remove(quorum.bundle().id());
            knownLeaves -= bundle.leaves.size();
        }
    }

    /** Returns the signature's checksum if it lies before the record, and otherwise 0. */
    private int writeSignature(ByteWriter out, Signature signature, long recordPosition) {
        Written earlier = signatures.get(signature);
        if (earlier != null && earlier.position < recordPosition) {
            VarLongs.write(out, recordPosition - earlier.position);
            return earlier.checksum;
        }
        int at = out.u8(0).size();
        out.put(signature);
        signatures.put(signature, new Written(origin + at, Checksums.of(out.array(), at, Signature.BYTES)));
        return 0;
    }

    /** Writes the bundle's leaves, unless the journal has them. */
    private Known known(ByteWriter out, Bundle bundle) {
        Known known = bundles.get(bundle.id());
        if (known == null) {
            int start = out.size();
            Leaves leaves = Leaves.of(bundle);
            Checksums.append(out.u8(RecordType.LEAVES).put(leaves), start);
            known = new Known(leaves, extentFrom(start, out));
            bundles.put(bundle.id(), known);
            knownLeaves += leaves.size();
            while (knownLeaves > MAX_KNOWN_LEAVES || bundles.size() > MAX_KNOWN_BUNDLES) {
                knownLeaves -= bundles.pollFirstEntry().getValue().leaves.size();
            }
        }
        return known;
    }

    private void name(ByteWriter out, Known bundle) {
        long position = bundle.record.position();
        VarLongs.write(out, Segments.segmentOf(origin) - Segments.segmentOf(position));
        VarLongs.write(out, Segments.offsetOf(position));
        VarLongs.write(out, bundle.record.length());
    }

    private void writeHeld(ByteWriter out, Batch batch) {
        pack(out, batch);
        lastHeld = batch;
    }

    private void pack(ByteWriter out, Batch batch) {
        int start = out.size();
        BatchNote note = PackedBatch.write(out, batch, apps);
        frame.hold(note, origin + start, out.size() - start);
    }

    private void writePrepared(ByteWriter out, Leaf leaf) {
        if (lastHeld != null && leaf.equals(Leaf.of(leaf.view(), lastHeld))) {
            VarLongs.write(out.u8(RecordType.PREPARED_LAST_HELD), leaf.view());
        } else {
            out.u8(RecordType.PREPARED).put(leaf);
        }
        frame.add(FrameEntry.OwnVotes.on(false, leaf));
    }

    private static void writeOther(ByteWriter out, JournalRecord record) {
        switch (record) {
            case JournalRecord.View view ->
                out.u8(RecordType.VIEW).u32(view.partition()).i64(view.view()).i64(view.askedView());
            case JournalRecord.Released released ->
                out.u8(RecordType.RELEASED).u32(released.partition()).put(released.batchHash());
            case JournalRecord.Skipped skipped -> out.u8(RecordType.SKIPPED).put(skipped.start());
            case JournalRecord.Resumed resumed -> out.u8(RecordType.RESUMED).put(resumed.point());
            case JournalRecord.Counter counter -> out.u8(RecordType.COUNTER).i64(counter.value());
            case JournalRecord.Witnessed witnessed ->
                out.u8(RecordType.WITNESSED).put(witnessed.progress());
            case JournalRecord.WitnessedUnchecked(var progress) ->
                out.u8(RecordType.WITNESSED_UNCHECKED).put(progress);
            case JournalRecord.Amnesia amnesia -> out.u8(RecordType.AMNESIA).bool(amnesia.isPresent());
            case JournalRecord.RecoveryStatus status ->
                out.u8(RecordType.RECOVERY_STATUS).put(status);
            case JournalRecord.Starts starts -> out.u8(RecordType.STARTS).put(starts);
            case JournalRecord.Backed _,
                    JournalRecord.Attested _,
                    JournalRecord.Proven _,
                    JournalRecord.Adopted _,
                    JournalRecord.Held _,
                    JournalRecord.Prepared _,
                    JournalRecord.Committed _ -> throw new AssertionError();
        }
    }

    private Extent extentFrom(int start, ByteWriter out) {
        return new Extent(origin + start, out.size() - start);
    }
}
