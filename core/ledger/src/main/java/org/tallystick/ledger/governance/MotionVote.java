package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/** A record of the governance log: a member's word on a motion. Any app may carry it, and only the authority can sign it. */
public record MotionVote(Digest motion, int member, boolean approves, Signature signature) implements Encodable {
    static final int TYPE = 4;

    /** A replay meets each vote twice: when it is cast, and when its motion is enacted. */
    private static final SignatureCache CHECKED = new SignatureCache(4096);

    public static boolean isTypeOf(byte[] record) {
        return record.length > 0 && record[0] == TYPE;
    }

    public static MotionVote sign(Digest exchange, SigningKey authority, Digest motion, int member, boolean approves) {
        return new MotionVote(motion, member, approves, authority.sign(message(exchange, motion, member, approves)));
    }

    public boolean isValidIn(Roster roster) {
        return isSignedByOneOf(roster.members(), roster.exchange());
    }

    boolean isSignedByOneOf(List<Member> members, Digest exchange) {
        return member < members.size() && isSignedBy(members.get(member), exchange);
    }

    boolean isSignedBy(Member voter, Digest exchange) {
        return CHECKED.verifies(voter.authority(), message(exchange, motion, member, approves), signature);
    }

    private static byte[] message(Digest exchange, Digest motion, int member, boolean approves) {
        return SignaturePurpose.VOTE.message(
                exchange, out -> out.put(motion).u8(member).bool(approves));
    }

    public static MotionVote read(ByteReader in) {
        MalformedException.require(in.u8() == TYPE, "unknown governance command");
        return new MotionVote(Digest.read(in), in.u8(), in.bool(), Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(motion).u8(member).bool(approves).put(signature);
    }
}
