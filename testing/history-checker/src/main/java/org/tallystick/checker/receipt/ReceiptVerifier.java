package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;

/** Checks a receipt against a roster, from the record up to the attestations. Thread-safe. */
public final class ReceiptVerifier {
    /** What a valid receipt proves, in the terms of a history. */
    public record Proven(
            String topic,
            int partition,
            String member,
            long publisherId,
            boolean idExpires,
            String app,
            long sequence,
            long content,
            long offset,
            long chainHash) {
        /** A history numbers partitions in its own way. The chain hash covers the partition, so that is enough. */
        public boolean shows(ObservedMessage message, long acknowledgedOffset, long acknowledgedChainHash) {
            boolean isOfItsId = message.publisher() == publisherId || message.publisher() == Fingerprint.of(app);
            // An app does not know the IDs that the library draws for it. Its label and count are in the content.
            boolean isLabelled = idExpires && !isOfItsId;
            return (isLabelled || (isOfItsId && message.sequence() == sequence))
                    && message.content() == content
                    && acknowledgedOffset == offset
                    && acknowledgedChainHash == chainHash;
        }

        public long origin() {
            return Fingerprint.ofOrigin(topic, partition, member, app);
        }
    }

    private static final byte[] FIRST_LINE = "tallystick-receipt-1\n".getBytes(StandardCharsets.US_ASCII);

    /** Two snapshots and a retention. */
    private static final int CHECKPOINT_BYTES_BEFORE_PLACEMENTS = 304;

    private static final int ATTEST = 2;
    private static final int MAX_HEADERS = 256;
    private static final int MAX_BUNDLE_LEAVES = 1_024;
    private static final int MAX_STATEMENTS = 4_096;

    private final RosterKeys roster;
    private final SignatureChecker signatureChecker = new SignatureChecker();

    public ReceiptVerifier(Path rosterFile) throws IOException {
        this.roster = RosterKeys.read(rosterFile);
    }

    public Proven verify(byte[] receipt) throws InvalidReceiptException {
        var in = new WireInput(receipt);
        require(Arrays.equals(in.raw(FIRST_LINE.length), FIRST_LINE), "its first line is wrong");
        require(in.u32() == 0, "it is from another epoch");
        Map<Integer, List<byte[]>> added = in.bool() ? readCharter(in) : Map.of();
        PlacedRun run = readPlacementProof(in);
        byte[] record = in.raw(in.u32());
        TreePath inSlice = TreePath.read(in);

        int sliceStart = in.position();
        int member = in.u8();
        require(member < roster.members(), "the publisher's member is not in the roster");
        String app = new String(in.raw(in.u16()), StandardCharsets.UTF_8);
        byte[] appKey = in.hash();
        in.hash(); // its agreement key
        byte[] appId = in.since(sliceStart);
        boolean isRenewable = in.u63() >>> 62 != 0;
        boolean idExpires = in.u64() > 1;
        require(idExpires || !isRenewable, "a named ID's instance is out of range");
        byte[] publisherId = in.since(sliceStart);
        int partition = in.u32();
        in.u64(); // the session
        in.u64(); // the previous session
        long firstSequence = in.u64();
        int count = in.u16();
        require(
                inSlice.size() == count && Arrays.equals(in.hash(), inSlice.rootAbove(record)),
                "the record is not in the slice");
        checkAuthorship(in, appKey, in.since(sliceStart));
        byte[] credential =
                WireOutput.signedFor("credential", roster.exchange()).raw(appId).bytes();
        require(
                signatureChecker.verify(roster.authorities().get(member), credential, in.signature()),
                "the publisher's credential is not from its member");
        byte[] sliceDigest = WireOutput.hash(3, in.since(sliceStart));

        int recordsBefore = in.u32();
        TreePath inBatch = TreePath.read(in);
        ReceiptHeader header = readCertifiedHeader(in, added);
        byte[] slicesRoot = inBatch.rootAbove(
                new WireOutput().u32(recordsBefore).raw(sliceDigest).bytes());
        require(
                inBatch.size() == header.sliceCount() && Arrays.equals(slicesRoot, header.slicesRoot()),
                "the slice is not in the batch");
        require(partition == header.partition(), "the slice is for another partition than its batch");
        require((long) recordsBefore + count <= header.recordCount(), "the slice reaches beyond its batch");
        long sequence = firstSequence + inSlice.index();
        byte[] plain = in.remaining() != RecordFormat.KEY_BYTES
                ? record
                : RecordFormat.open(record, in.raw(RecordFormat.KEY_BYTES), partition, publisherId, sequence);
        require(in.remaining() == 0, "bytes are left over");
        return new Proven(
                run.topic(),
                run.indexOf(partition, header.group()),
                roster.names().get(member),
                Fingerprint.of(publisherId),
                idExpires,
                app,
                sequence,
                RecordFormat.contentOf(plain),
                header.firstOffset() + recordsBefore + inSlice.index(),
                Fingerprint.of(header.hash()));
    }

    private void checkAuthorship(WireInput in, byte[] appKey, byte[] sliceHeader) throws InvalidReceiptException {
        TreePath inRequest = TreePath.read(in);
        WireOutput signed = WireOutput.signedFor("request", roster.exchange())
                .u16(inRequest.size())
                .raw(inRequest.rootAbove(sliceHeader));
        require(signatureChecker.verify(appKey, signed.bytes(), in.signature()), "the publisher's signature is wrong");
    }

    private PlacedRun readPlacementProof(WireInput in) throws InvalidReceiptException {
        int start = in.position();
        PlacedRun run = PlacedRun.read(in);
        byte[] placement = in.since(start);
        TreePath path = TreePath.readLong(in);
        int checkpointStart = in.position();
        in.raw(CHECKPOINT_BYTES_BEFORE_PLACEMENTS);
        require(
                in.u32() == path.size() && Arrays.equals(in.hash(), path.rootAbove(placement)),
                "the placement is not in the checkpoint");
        in.u32(); // the last recovery
        in.raw(16); // the times up to which rows are removed
        in.raw(in.u32()); // and which others are
        require(in.u32() == 0, "the checkpoint remembers ended rows, as none of the governance log does");
        byte[] checkpointHash = WireOutput.hash(8, in.since(checkpointStart));
        ReceiptHeader header = readCertifiedHeader(in, Map.of());
        require(
                header.sliceCount() == 0 && Arrays.equals(header.slicesRoot(), checkpointHash),
                "the checkpoint is not in its batch");
        require(header.partition() == 0 && header.group() == 0, "the checkpoint is not of the governance log");
        return run;
    }

    /** Returns the added group's signing keys, under its number. */
    private Map<Integer, List<byte[]>> readCharter(WireInput in) throws InvalidReceiptException {
        int start = in.position();
        int group = in.u16();
        require(group >= roster.groups().size(), "the charter is for a founding group");
        require(in.u32() == roster.members(), "the charter lacks a node for each member");
        var keys = new ArrayList<byte[]>();
        while (keys.size() < roster.members()) {
            keys.add(in.hash());
            in.hash(); // its agreement key
            in.raw(in.u16() + 2); // its host and port for peers
            in.raw(in.u16() + 2); // and for clients
        }
        byte[] signed = WireOutput.signedFor("charter", roster.exchange())
                .raw(in.since(start))
                .bytes();
        require(in.u32() == roster.members(), "the charter lacks a signature for each member");
        for (byte[] authority : roster.authorities()) {
            require(signatureChecker.verify(authority, signed, in.signature()), "a signature of the charter is wrong");
        }
        return Map.of(group, keys);
    }

    private ReceiptHeader readCertifiedHeader(WireInput in, Map<Integer, List<byte[]>> added)
            throws InvalidReceiptException {
        int count = in.u32();
        require(count >= 1 && count <= MAX_HEADERS, "it has no header, or too many");
        ReceiptHeader first = ReceiptHeader.read(in);
        ReceiptHeader last = first;
        for (int i = 1; i < count; i++) {
            ReceiptHeader next = ReceiptHeader.read(in);
            require(next.follows(last) && next.group() == last.group(), "a header does not follow the one before");
            last = next;
        }
        int group = last.group();
        List<byte[]> keys = added.isEmpty() && group < roster.groups().size()
                ? roster.groups().get(group)
                : added.getOrDefault(group, List.of());
        checkCertificate(in, last, keys);
        return first;
    }

    private void checkCertificate(WireInput in, ReceiptHeader header, List<byte[]> keys)
            throws InvalidReceiptException {
        require(in.u8() == ATTEST, "the votes are not attestations");
        int leafStart = in.position();
        int partition = in.u32();
        in.u64(); // the view
        long height = in.u64();
        require(
                Arrays.equals(in.hash(), header.hash()) && partition == header.partition() && height == header.height(),
                "the certificate is for another batch");
        byte[] leaf = in.since(leafStart);
        require(header.epoch() == roster.epoch() && !keys.isEmpty(), "the batch is of another epoch or group");

        TreePath inBundle = TreePath.read(in);
        require(inBundle.size() <= MAX_BUNDLE_LEAVES, "the bundle is too large");
        byte[] bundleRoot = inBundle.rootAbove(
                new WireOutput().u16(inBundle.index()).raw(leaf).bytes());
        var signers = new HashSet<Integer>();
        for (int entries = in.u32(); entries > 0; entries--) {
            byte[] leftOut = in.raw(in.u8());
            require(leftOut.length == 0 || leftOut[leftOut.length - 1] != 0, "a leaf set ends in a zero byte");
            require(!BitSet.valueOf(leftOut).get(inBundle.index()), "a vote leaves this batch out");
            WireOutput vote = new WireOutput()
                    .u8(ATTEST)
                    .raw(bundleRoot)
                    .u16(inBundle.size())
                    .u8(leftOut.length)
                    .raw(leftOut);
            require(signers.add(checkEndorsement(in, header, keys, vote.bytes())), "a member is counted twice");
        }
        require(signers.size() >= roster.quorum(), "too few members attested");
    }

    private int checkEndorsement(WireInput in, ReceiptHeader header, List<byte[]> keys, byte[] vote)
            throws InvalidReceiptException {
        int signer = in.u8();
        require(signer < roster.members(), "a signer is not in the roster");
        TreePath inEnvelope = TreePath.read(in);
        require(inEnvelope.size() <= MAX_STATEMENTS, "an envelope is too large");
        WireOutput signed = WireOutput.signedFor("envelope", roster.exchange())
                .u32(header.epoch())
                .u16(header.group())
                .u8(signer)
                .u16(inEnvelope.size())
                .raw(inEnvelope.rootAbove(vote));
        require(
                signatureChecker.verify(keys.get(signer), signed.bytes(), in.signature()),
                "a member's signature is wrong");
        return signer;
    }
}
