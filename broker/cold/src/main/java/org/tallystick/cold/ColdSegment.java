package org.tallystick.cold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.storage.journal.VarLongs;

/**
 * Consecutive ranges of one partition, without what a verifier works out anyway: parents' hashes, roots, heights and offsets. Each
 * publisher stands once, in a table. No signed or hashed byte changes, so the ranges' own certificates vouch for all of it.
 *
 * <pre>
 * Segment = "TALLYSEG", version u16, parent ChainHead, list&lt;Author&gt;, list&lt;Range&gt;
 * Author  = PublisherId, issuer's Signature, session u64, previousSession u64
 * Range   = count var, Entry*, QuorumProof
 * Entry   = group, levelAndEpoch, rise in time, rise in governance height, sliceCount, each var,
 *           then a Checkpoint or (author var, firstSequence var, MerklePath, Signature, Records)*
 * </pre>
 *
 * @param parent the head before its first batch
 */
public record ColdSegment(ChainHead parent, List<CertifiedRange> ranges) {
    /** A segment ends with the range that makes its batches this large. */
    public static final int USUAL_BYTES = 16 * Limits.MIB;

    /** Of an object. It allows for one more range, and for as many certificates as there can be. */
    static final int MAX_BYTES = 64 * Limits.MIB;

    static final int MAX_RANGES = 2048;

    private static final long MAGIC = 0x54414c4c59534547L;
    private static final int VERSION = 1;

    private record Author(PublisherId id, Signature issuerSignature, long session, long previousSession)
            implements Encodable {
        static Author read(ByteReader in) {
            return new Author(PublisherId.read(in), Signature.read(in), in.u64(), in.u64());
        }

        @Override
        public void write(ByteWriter out) {
            out.put(id).put(issuerSignature).i64(session).i64(previousSession);
        }
    }

    public ColdSegment {
        MalformedException.require(!ranges.isEmpty() && ranges.size() <= MAX_RANGES, "a segment is empty or too long");
        ranges = List.copyOf(ranges);
    }

    public ChainHead head() {
        return ranges.getLast().last().head();
    }

    public SegmentName name() {
        ChainHead head = head();
        return new SegmentName(head.partition(), parent.height(), head.height(), head.nextOffset(), head.hash());
    }

    /**
     * Throws unless it is part of its partition's log. The batches that a recovery gave up keep their certificates, so it must be
     * told of that (P2).
     */
    public void verify(Verifier verifier, RecoveryBases recovery) throws InvalidProofException {
        ChainHead reached = parent;
        for (CertifiedRange range : ranges) {
            verifier.verifyAfter(reached, range);
            InvalidProofException.check(
                    !recovery.endsBefore(range.certificate()) && !recovery.givesUp(range.certificate()),
                    "a segment is of a branch that a recovery gave up, or of a recovery that is not known here");
            reached = range.last().head();
        }
    }

    public byte[] encode() {
        var authors = new LinkedHashMap<Author, Integer>();
        int batchBytes = ranges.stream().mapToInt(CertifiedRange::sizeBytes).sum();
        var body = new ByteWriter(batchBytes).u32(ranges.size());
        ChainHead reached = parent;
        for (CertifiedRange range : ranges) {
            VarLongs.write(body, range.batches().size());
            for (Batch batch : range.batches()) {
                writeEntry(body, reached, batch, authors);
                reached = batch.head();
            }
            body.put(range.certificate().bare());
        }
        var out = new ByteWriter().i64(MAGIC).u16(VERSION).put(parent).list(List.copyOf(authors.keySet()));
        byte[] bytes = Arrays.copyOf(out.array(), out.size() + body.size());
        System.arraycopy(body.array(), 0, bytes, out.size(), body.size());
        return bytes;
    }

    private static void writeEntry(ByteWriter out, ChainHead before, Batch batch, Map<Author, Integer> authors) {
        VarLongs.write(out, batch.group());
        VarLongs.write(out, batch.header().levelAndEpoch());
        VarLongs.write(out, batch.timeMillis() - before.timeMillis());
        VarLongs.write(out, batch.governanceHeight() - before.governanceHeight());
        VarLongs.write(out, batch.sliceCount());
        for (Slice slice : batch.slices()) {
            var author =
                    new Author(slice.publisher(), slice.issuerSignature(), slice.session(), slice.previousSession());
            VarLongs.write(out, authors.computeIfAbsent(author, _ -> authors.size()));
            VarLongs.write(out, slice.firstSequence());
            slice.writeAuthorshipAndRecords(out, false);
        }
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null) {
            out.put(checkpoint);
        }
    }

    /** The result is only a claim until it is {@linkplain #verify verified}. Any bytes give that or a {@link MalformedException}. */
    public static ColdSegment decode(byte[] bytes) {
        return ByteReader.decode(bytes, in -> {
            MalformedException.require(in.i64() == MAGIC && in.u16() == VERSION, "it is no segment of this version");
            ChainHead parent = ChainHead.read(in);
            List<Author> authors = in.list(MAX_BYTES / Signature.BYTES, Author::read);
            var ranges = new ArrayList<CertifiedRange>();
            ChainHead reached = parent;
            for (int left = in.u32(); left > 0; left--) {
                MalformedException.require(ranges.size() < MAX_RANGES, "a segment is too long");
                ranges.add(readRange(in, reached, authors));
                reached = ranges.getLast().last().head();
            }
            return new ColdSegment(parent, ranges);
        });
    }

    private static CertifiedRange readRange(ByteReader in, ChainHead parent, List<Author> authors) {
        var batches = new ArrayList<Batch>();
        for (int left = VarLongs.readUpTo(in, Limits.MAX_RANGE_BATCHES); left > 0; left--) {
            batches.add(
                    readEntry(in, batches.isEmpty() ? parent : batches.getLast().head(), authors));
        }
        return new CertifiedRange(batches, QuorumProof.read(in));
    }

    private static Batch readEntry(ByteReader in, ChainHead before, List<Author> authors) {
        int group = VarLongs.readUpTo(in, 0xffff);
        int levelAndEpoch = VarLongs.readUpTo(in, Integer.MAX_VALUE);
        int epoch = BatchHeader.epochIn(levelAndEpoch);
        long time = before.timeMillis() + VarLongs.readU64(in);
        long governanceHeight = before.governanceHeight() + VarLongs.readU64(in);
        List<Slice> slices = in.repeat(
                VarLongs.readUpTo(in, Limits.MAX_BATCH_SLICES), _ -> readSlice(in, before.partition(), authors));
        Batch batch = slices.isEmpty()
                ? Batch.checkpointAfter(before, group, epoch, time, governanceHeight, Checkpoint.read(in))
                : Batch.after(before, group, epoch, time, governanceHeight, slices);
        return batch.atLevel(BatchHeader.levelIn(levelAndEpoch));
    }

    private static Slice readSlice(ByteReader in, int partition, List<Author> authors) {
        Author author = authors.get(VarLongs.readUpTo(in, authors.size() - 1));
        long firstSequence = VarLongs.readU64(in);
        var authorship = new Authorship(MerklePath.read(in), Signature.read(in), author.issuerSignature);
        Records records = Records.read(in);
        var header = new SliceHeader(
                author.id,
                partition,
                author.session,
                author.previousSession,
                firstSequence,
                records.count(),
                records.root());
        return new Slice(header, authorship, records);
    }
}
