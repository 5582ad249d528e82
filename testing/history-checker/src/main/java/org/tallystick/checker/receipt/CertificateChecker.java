package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** Checks certificates under the roster that a receipt has proven so far. */
record CertificateChecker(RosterKeys roster, SignatureChecker signatureChecker) {
    private static final int ATTEST = 2;
    private static final int MAX_HEADERS = 256;
    private static final int MAX_BUNDLE_LEAVES = 1_024;
    private static final int MAX_STATEMENTS = 4_096;

    /** @param standsAlone whether more than f of its keys are not retired */
    record Checked(long view, boolean standsAlone) {}

    /** @param added the signing keys of the receipt's charter, under its group */
    ReceiptHeader readCertifiedHeader(WireInput in, Map<Integer, RosterKeys.FirstKeys> added)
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
        RosterKeys.FirstKeys keys = added.isEmpty() && group < roster.groups().size()
                ? new RosterKeys.FirstKeys(0, roster.groups().get(group))
                : added.getOrDefault(group, new RosterKeys.FirstKeys(0, List.of()));
        checkCertificate(in, last, keys);
        return first;
    }

    Checked checkCertificate(WireInput in, ReceiptHeader header, RosterKeys.FirstKeys keys)
            throws InvalidReceiptException {
        require(in.u8() == ATTEST, "the votes are not attestations");
        int leafStart = in.position();
        int partition = in.u32();
        long view = in.u64();
        long height = in.u64();
        require(
                Arrays.equals(in.hash(), header.hash()) && partition == header.partition() && height == header.height(),
                "the certificate is for another batch");
        byte[] leaf = in.since(leafStart);
        require(roster.allowsEpochOf(header) && !keys.keys().isEmpty(), "the batch is of another epoch or group");

        int generation = (int) (view >>> 32 & 0xff);
        require(
                generation < roster.generations().size()
                        && generation >= keys.generation()
                        && generation >= roster.generationIn(header.epoch()),
                "the view is of other members");
        List<Integer> voters = roster.generations().get(generation);
        TreePath inBundle = TreePath.read(in);
        require(inBundle.size() <= MAX_BUNDLE_LEAVES, "the bundle is too large");
        byte[] bundleRoot = inBundle.rootAbove(
                new WireOutput().u16(inBundle.index()).raw(leaf).bytes());
        var signers = new HashSet<Integer>();
        int presentKeys = 0;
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
            int signer = in.u8();
            require(voters.contains(signer), "a signer is not in the roster");
            presentKeys +=
                    checkEndorsement(in, header, signer, keys, vote.bytes()).isRetired() ? 0 : 1;
            require(signers.add(signer), "a member is counted twice");
        }
        require(signers.size() >= RosterKeys.quorum(voters.size()), "too few members attested");
        return new Checked(
                view, presentKeys > RosterKeys.maxFaulty(roster.members().size()));
    }

    /** Returns the key that signed. */
    private RosterKeys.NodeKey checkEndorsement(
            WireInput in, ReceiptHeader header, int signer, RosterKeys.FirstKeys firstKeys, byte[] vote)
            throws InvalidReceiptException {
        TreePath inEnvelope = TreePath.read(in);
        require(inEnvelope.size() <= MAX_STATEMENTS, "an envelope is too large");
        byte[] signature = in.signature();
        for (RosterKeys.NodeKey key : roster.nodeKeys(header.group(), signer, firstKeys)) {
            WireOutput signed = WireOutput.signedFor("envelope", roster.exchange())
                    .u32(key.fromEpoch())
                    .u16(header.group())
                    .u8(signer)
                    .u16(inEnvelope.size())
                    .raw(inEnvelope.rootAbove(vote));
            if (key.throughEpoch() >= header.epoch() && signatureChecker.verify(key.key(), signed.bytes(), signature)) {
                return key;
            }
        }
        throw new InvalidReceiptException("a member's signature is wrong");
    }
}
