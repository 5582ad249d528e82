package org.tallystick.checker.receipt;

import static org.tallystick.checker.receipt.InvalidReceiptException.require;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/**
 * A change of one seat that a quorum of authorities has approved and group 0 has certified: an `EpochProof` of docs/reference/formats.md.
 * Whether its names and keys are new is left to that quorum.
 *
 * @param nodeKeys the seat's signing keys from now on, by group
 * @param height where the epoch began in the governance log
 */
record ProvenChange(
        int epoch,
        int level,
        int member,
        RosterKeys.Holder holder,
        boolean keepsCredentials,
        Map<Integer, byte[]> nodeKeys,
        long height,
        boolean followsARecovery) {
    /** The holder of a seat whose member has left. */
    private static final RosterKeys.Holder NOBODY = new RosterKeys.Holder("", new byte[0]);

    private static final int CHANGE_SEAT = 32;
    private static final int NEWCOMER = 31;
    private static final int MOTION_VOTE = 4;
    private static final long FIRST_VIEW_AFTER_A_RECOVERY = 1L << 40;

    /** An app's two keys, the rest of its publisher ID, the partition, two sessions and a sequence number. */
    private static final int SLICE_BYTES_AFTER_APP_NAME = 108;

    boolean vacates() {
        return holder.name().isEmpty();
    }

    static ProvenChange read(WireInput in, RosterKeys roster, SignatureChecker signatures)
            throws InvalidReceiptException {
        int epoch = in.u32();
        require(epoch == roster.epoch() + 1, "a change of the roster is missing");
        ReceiptHeader header = ReceiptHeader.read(in);
        require(
                header.partition() == 0 && header.group() == 0 && header.epoch() == roster.epoch(),
                "a change is not from the governance log of the epoch before");
        var enactment = new WireInput(readOnlyRecord(in, header));
        CertificateChecker.Checked certificate = new CertificateChecker(roster, signatures)
                .checkCertificate(
                        in, header, new RosterKeys.FirstKeys(0, roster.groups().getFirst()));
        require(certificate.standsAlone(), "a change is certified by retired keys");

        require(enactment.u8() == CHANGE_SEAT, "a change's record is not an enactment");
        int motionStart = enactment.position();
        enactment.raw(9); // the proposer and a nonce
        require(header.timeMillis() <= enactment.u64(), "a change was enacted after it had expired");
        enactment.raw(enactment.u16()); // the reason
        require(
                enactment.u32() == 1 && enactment.u8() == CHANGE_SEAT && enactment.u32() == epoch,
                "a motion is not for this change alone");
        int member = enactment.u8();
        String name = new String(enactment.raw(enactment.u16()), StandardCharsets.UTF_8);
        boolean vacates = name.isEmpty();
        boolean addsASeat = !vacates && member == roster.seats();
        require(addsASeat || roster.members().contains(member), "a change is for no seat");
        require(!(vacates || addsASeat) || header.level() >= 4, "the number of members changes before level 4");
        require(!vacates || roster.members().size() > 4, "a change leaves fewer than four members");
        RosterKeys.Holder holder = vacates ? NOBODY : new RosterKeys.Holder(name, enactment.hash());
        boolean keepsCredentials = !vacates && enactment.bool();
        var nodeKeys = new HashMap<Integer, byte[]>();
        for (int nodes = vacates ? 0 : enactment.u32(); nodes > 0; nodes--) {
            nodeKeys.put(enactment.u16(), enactment.signingKeyOfNode());
        }
        byte[] motion = WireOutput.hash(10, enactment.since(motionStart));
        checkApprovals(enactment, enactment.u32() - (addsASeat ? 1 : 0), motion, roster, signatures);
        if (addsASeat) {
            require(readVoter(enactment, roster.exchange()) == NEWCOMER, "a new member has not accepted its seat");
            checkVote(enactment, roster.exchange(), NEWCOMER, holder, roster, signatures);
        }
        require(enactment.remaining() == 0, "bytes are left over in an enactment");
        boolean followsARecovery = certificate.view() >= FIRST_VIEW_AFTER_A_RECOVERY;
        return new ProvenChange(
                epoch, header.level(), member, holder, keepsCredentials, nodeKeys, header.height(), followsARecovery);
    }

    private static byte[] readOnlyRecord(WireInput in, ReceiptHeader header) throws InvalidReceiptException {
        require(header.sliceCount() == 1 && header.recordCount() == 1, "a change is not alone in its batch");
        int sliceStart = in.position();
        in.u8(); // the courier's member
        in.raw(in.u16() + SLICE_BYTES_AFTER_APP_NAME);
        WireOutput sliceHeader = new WireOutput().raw(in.since(sliceStart)).u16(1);
        int authorshipStart = in.position();
        TreePath.read(in);
        in.raw(128); // the signatures of its request and its credential
        byte[] authorship = in.since(authorshipStart);
        int bodyBytes = in.u32();
        byte[] record = in.raw(in.u32());
        byte[] sliceDigest = WireOutput.hash(3, sliceHeader.bytes(), WireOutput.hash(0, record), authorship);
        byte[] slicesRoot =
                WireOutput.hash(0, new WireOutput().u32(0).raw(sliceDigest).bytes());
        require(
                bodyBytes == Integer.BYTES + record.length && Arrays.equals(slicesRoot, header.slicesRoot()),
                "a change is not in its batch");
        return record;
    }

    private static void checkApprovals(
            WireInput in, int count, byte[] motion, RosterKeys roster, SignatureChecker signatures)
            throws InvalidReceiptException {
        var approvers = new HashSet<Integer>();
        for (int left = count; left > 0; left--) {
            int member = readVoter(in, motion);
            require(roster.members().contains(member) && approvers.add(member), "an approval does not count");
            checkVote(in, motion, member, roster.holder(member, roster.epoch()), roster, signatures);
        }
        require(approvers.size() >= RosterKeys.quorum(roster.members().size()), "too few members approved a change");
    }

    private static int readVoter(WireInput in, byte[] subject) throws InvalidReceiptException {
        require(in.u8() == MOTION_VOTE && Arrays.equals(in.hash(), subject), "an approval is for something else");
        int member = in.u8();
        require(in.bool(), "an approval does not count");
        return member;
    }

    private static void checkVote(
            WireInput in,
            byte[] subject,
            int member,
            RosterKeys.Holder voter,
            RosterKeys roster,
            SignatureChecker signatures)
            throws InvalidReceiptException {
        byte[] vote = WireOutput.signedFor("vote", roster.exchange())
                .raw(subject)
                .u8(member)
                .u8(1)
                .bytes();
        require(signatures.verify(voter.authority(), vote, in.signature()), "an approval's signature is wrong");
    }
}
