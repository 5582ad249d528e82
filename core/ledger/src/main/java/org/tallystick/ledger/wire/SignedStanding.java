package org.tallystick.ledger.wire;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Roster;

/** What a node says of itself in answer to a challenge, signed so that another member can relay it. */
public record SignedStanding(int member, Report report, Signature signature) implements Encodable {
    /**
     * @param recovery the number of the group's last recovery that the node knows of, or 0
     * @param epoch that of the latest roster that it knows
     * @param governanceHeight it has helped to certify no governance batch above this, or {@link Long#MAX_VALUE} if it cannot tell.
     *     A node of a following group never can, and subtracts the last recovery of group 0 that its copy of that log shows
     */
    public record Report(Standing standing, int recovery, int epoch, long dateMillis, long governanceHeight)
            implements Encodable {
        /** Only for a node of a following group. */
        public long recoveryOfGroupZero() {
            return Long.MAX_VALUE - governanceHeight;
        }

        static Report read(ByteReader in) {
            return new Report(in.oneOf(Standing.values()), in.u32(), in.u32(), in.u64(), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.u8(standing.ordinal()).u32(recovery).u32(epoch).i64(dateMillis).i64(governanceHeight);
        }
    }

    /** @param challenge the root of a tree of clients' nonces */
    public static SignedStanding sign(
            Digest exchange, int group, int member, SigningKey key, Digest challenge, Report report) {
        return new SignedStanding(member, report, key.sign(message(exchange, group, member, challenge, report)));
    }

    /** True only for the key that the roster lists now. */
    public boolean answers(Digest challenge, Roster roster, int group) {
        return member < roster.members().size()
                && roster.group(group)
                        .node(member)
                        .keys()
                        .signing()
                        .verifies(message(roster.exchange(), group, member, challenge, report), signature);
    }

    private static byte[] message(Digest exchange, int group, int member, Digest challenge, Report report) {
        return SignaturePurpose.STANDING.message(
                exchange, out -> out.u16(group).u8(member).put(challenge).put(report));
    }

    public static SignedStanding read(ByteReader in) {
        return new SignedStanding(in.u8(), Report.read(in), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(member).put(report).put(signature);
    }
}
