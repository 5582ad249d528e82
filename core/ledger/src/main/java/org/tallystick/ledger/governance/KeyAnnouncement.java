package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Set;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.Roster;

/** Puts a {@link MemberKey} in the governance log, signed by the member's present authority key and by its earlier ones. */
public record KeyAnnouncement(MemberKey key, List<Endorsement> endorsements) implements Encodable {
    static final int TYPE = 48;
    private static final int MAX_ENDORSEMENTS = 64;

    public record Endorsement(VerifyingKey authority, Signature signature) implements Encodable {
        static Endorsement read(ByteReader in) {
            return new Endorsement(VerifyingKey.read(in), Signature.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(authority).put(signature);
        }
    }

    public KeyAnnouncement {
        endorsements = List.copyOf(endorsements);
    }

    public static KeyAnnouncement sign(Digest exchange, MemberKey key, List<SigningKey> authorities) {
        byte[] message = SignaturePurpose.ENCRYPTION_KEY.message(exchange, key);
        return new KeyAnnouncement(
                key,
                authorities.stream()
                        .map(one -> new Endorsement(one.verifyingKey(), one.sign(message)))
                        .toList());
    }

    List<VerifyingKey> signers() {
        return endorsements.stream().map(Endorsement::authority).toList();
    }

    boolean isSignedBy(VerifyingKey authority, Digest exchange) {
        byte[] message = SignaturePurpose.ENCRYPTION_KEY.message(exchange, key);
        return endorsements.stream()
                .filter(one -> one.authority.equals(authority))
                .limit(1)
                .anyMatch(one -> KeyRegistry.CHECKED.verifies(authority, message, one.signature));
    }

    /**
     * A quorum can give a member any authority key, but cannot sign with those that the member had before. So a key counts only if
     * all of them have signed it, from the member's first, or else from the last that the user has checked by other means.
     */
    public boolean isTrusted(Roster roster, Set<Member> pinned) {
        List<VerifyingKey> authorities = roster.seatHistory().authoritiesOf(key.member());
        for (int i = authorities.indexOf(key.authority());
                i >= 0 && isSignedBy(authorities.get(i), roster.exchange());
                i--) {
            if (i == 0 || pinned.contains(new Member(key.member(), authorities.get(i)))) {
                return true;
            }
        }
        return false;
    }

    static KeyAnnouncement read(ByteReader in) {
        in.skip(1);
        return new KeyAnnouncement(MemberKey.read(in), in.list(MAX_ENDORSEMENTS, Endorsement::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(key).list(endorsements);
    }
}
