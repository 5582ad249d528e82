package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Optional;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.KeyAnnouncement.Endorsement;
import org.tallystick.ledger.roster.AppId;

/** A member's word, under one or more of its authority keys, that an app may be handed the keys of encrypted topics. It is no secret. */
public record KeyPass(List<Endorsement> endorsements) implements Encodable {
    public static final KeyPass NONE = new KeyPass(List.of());

    /** The issuer gives its latest keys first, and only those can count for a recent grant. */
    private static final int MAX_ENDORSEMENTS = 8;

    public KeyPass {
        endorsements = List.copyOf(endorsements);
    }

    public static KeyPass issue(Digest exchange, List<SigningKey> authorities, AppId app) {
        byte[] message = SignaturePurpose.KEY_PASS.message(exchange, app);
        return new KeyPass(authorities.stream()
                .limit(MAX_ENDORSEMENTS)
                .map(one -> new Endorsement(one.verifyingKey(), one.sign(message)))
                .toList());
    }

    public boolean isEmpty() {
        return endorsements.isEmpty();
    }

    /** It checks one signature at most. */
    public boolean isSignedByOneOf(List<VerifyingKey> authorities, Digest exchange, AppId app) {
        Optional<Endorsement> first = endorsements.stream()
                .filter(one -> authorities.contains(one.authority()))
                .findFirst();
        return first.isPresent()
                && KeyRegistry.CHECKED.verifies(
                        first.get().authority(),
                        SignaturePurpose.KEY_PASS.message(exchange, app),
                        first.get().signature());
    }

    public static KeyPass read(ByteReader in) {
        return new KeyPass(in.list(MAX_ENDORSEMENTS, Endorsement::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.list(endorsements);
    }
}
