package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;

/**
 * Checks a receipt against the founding roster, from the record up to the attestations. It takes receipts as publishers get them,
 * with the roster's changes and without anchors. Thread-safe.
 */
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

    private final RosterKeys founding;
    private final SignatureChecker signatureChecker = new SignatureChecker();

    public ReceiptVerifier(Path rosterFile) throws IOException {
        this.founding = RosterKeys.read(rosterFile);
    }

    public Proven verify(byte[] receipt) throws InvalidReceiptException {
        var in = new WireInput(receipt);
        require(Arrays.equals(in.raw(FIRST_LINE.length), FIRST_LINE), "its first line is wrong");
        RosterKeys roster = founding;
        for (int changes = in.u32(); changes > 0; changes--) {
            roster = roster.after(ProvenChange.read(in, roster, signatureChecker));
        }
        var certificates = new CertificateChecker(roster, signatureChecker);
        Map<Integer, RosterKeys.FirstKeys> added = in.bool() ? readCharter(in, roster) : Map.of();
        PlacedRun run = readPlacementProof(in, certificates);
        byte[] record = in.raw(in.u32());
        TreePath inSlice = TreePath.read(in);

        int sliceStart = in.position();
        int member = in.u8();
        int nameLength = in.u16(); // its top bit marks a guest, and the next one a renewal
        String app = new String(in.raw(nameLength < 0x8000 ? nameLength : nameLength & 0x3fff), StandardCharsets.UTF_8);
        byte[] appKey = in.hash();
        in.hash(); // its agreement key
        long guestUntil = nameLength < 0x8000 ? 0 : in.u64();
        require(
                nameLength < 0x8000 || (guestUntil > 0 && !app.equals("authority")),
                "a guest must expire, and cannot carry votes");
        if (nameLength >= 0xc000) {
            long firstUntil = in.u64();
            require(firstUntil > 0 && firstUntil != guestUntil, "a renewal must have another expiry");
        }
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
        byte[] issued = in.signature();
        byte[] sliceDigest = WireOutput.hash(3, in.since(sliceStart));

        int recordsBefore = in.u32();
        TreePath inBatch = TreePath.read(in);
        ReceiptHeader header = certificates.readCertifiedHeader(in, added);
        require(roster.membersIn(header.epoch()).contains(member), "the publisher's member is not in the roster");
        require(
                isIssued(roster, member, header.epoch(), credential, issued),
                "the publisher's credential is not from its member");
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
                roster.holder(member, header.epoch()).name(),
                Fingerprint.of(publisherId),
                idExpires,
                app,
                sequence,
                RecordFormat.contentOf(plain),
                header.firstOffset() + recordsBefore + inSlice.index(),
                Fingerprint.of(header.hash()));
    }

    private boolean isIssued(RosterKeys roster, int member, int epoch, byte[] credential, byte[] signature) {
        byte[] named = new WireOutput()
                .raw(credential)
                .text(roster.holder(member, epoch).name())
                .bytes();
        return roster.issuers(member, epoch).stream()
                .anyMatch(key -> signatureChecker.verify(key, credential, signature)
                        || (roster.signsItsName(member, key) && signatureChecker.verify(key, named, signature)));
    }

    private void checkAuthorship(WireInput in, byte[] appKey, byte[] sliceHeader) throws InvalidReceiptException {
        TreePath inRequest = TreePath.read(in);
        WireOutput signed = WireOutput.signedFor("request", founding.exchange())
                .u16(inRequest.size())
                .raw(inRequest.rootAbove(sliceHeader));
        require(signatureChecker.verify(appKey, signed.bytes(), in.signature()), "the publisher's signature is wrong");
    }

    private static PlacedRun readPlacementProof(WireInput in, CertificateChecker certificates)
            throws InvalidReceiptException {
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
        ReceiptHeader header = certificates.readCertifiedHeader(in, Map.of());
        require(
                header.sliceCount() == 0 && Arrays.equals(header.slicesRoot(), checkpointHash),
                "the checkpoint is not in its batch");
        require(header.partition() == 0 && header.group() == 0, "the checkpoint is not of the governance log");
        return run;
    }

    /** Returns the added group's signing keys, under its number. */
    private Map<Integer, RosterKeys.FirstKeys> readCharter(WireInput in, RosterKeys roster)
            throws InvalidReceiptException {
        int start = in.position();
        int first = in.u16();
        int generation = first == 0 ? in.u8() : 0;
        int group = first == 0 ? in.u16() : first;
        require(first != 0 || generation != 0, "the charter is for group 0");
        require(group >= roster.groups().size(), "the charter is for a founding group");
        int members = in.u32();
        require(
                generation < roster.generations().size()
                        && members == roster.generations().get(generation).size(),
                "the charter lacks a node for each member");
        var keys = new ArrayList<byte[]>();
        while (keys.size() < members) {
            keys.add(in.signingKeyOfNode());
        }
        byte[] signed = WireOutput.signedFor("charter", roster.exchange())
                .raw(in.since(start))
                .bytes();
        require(in.u32() == members, "the charter lacks a signature for each member");
        var signatures = new ArrayList<byte[]>();
        while (signatures.size() < members) {
            signatures.add(in.signature());
        }
        IntPredicate isSignedIn = epoch -> roster.generationIn(epoch) == generation
                && IntStream.range(0, members)
                        .allMatch(place -> signatureChecker.verify(
                                roster.holder(roster.membersIn(epoch).get(place), epoch)
                                        .authority(),
                                signed,
                                signatures.get(place)));
        require(IntStream.rangeClosed(0, roster.epoch()).anyMatch(isSignedIn), "a signature of the charter is wrong");
        return Map.of(group, new RosterKeys.FirstKeys(generation, keys));
    }
}
