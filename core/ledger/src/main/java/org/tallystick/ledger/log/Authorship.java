package org.tallystick.ledger.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;

/**
 * Shows who wrote a slice: the publisher's one signature over all the slices of a request, the path from this slice's header to
 * it, and its member's signature on the publisher's credential. The log keeps all three, so any reader can prove the author.
 */
public record Authorship(MerklePath path, Signature signature, Signature issuerSignature) implements Encodable {
    /** Signs a request for a group that has had no recovery, and returns each header's share of the signature. */
    public static List<Authorship> sign(
            Digest exchange, Credential credential, SigningKey key, List<SliceHeader> headers) {
        return sign(exchange, credential, key, headers, 0);
    }

    /**
     * The same for a group whose last recovery has this number. The leaves are filled up to a power of two and one more, so that the
     * last leaf is the last sibling in every header's path. That leaf is the number itself, which the signature thus covers.
     */
    public static List<Authorship> sign(
            Digest exchange, Credential credential, SigningKey key, List<SliceHeader> headers, int recovery) {
        var leaves = new ArrayList<Digest>(headers.size());
        headers.forEach(header -> leaves.add(MerkleTree.leafHash(header)));
        if (recovery > 0) {
            int size = Integer.highestOneBit(2 * headers.size() - 1) + 1;
            leaves.addAll(Collections.nCopies(size - headers.size(), new Digest(0, 0, 0, recovery)));
        }
        var tree = new MerkleTree(leaves);
        Signature signature = key.sign(message(exchange, tree.size(), tree.root()));
        var shares = new Authorship[headers.size()];
        for (int i = 0; i < shares.length; i++) {
            shares[i] = new Authorship(tree.path(i), signature, credential.issuerSignature());
        }
        return List.of(shares);
    }

    /** The last recovery that the request was signed for, or 0. No hash passes for a number, as none begins with so many zeros. */
    public long recovery() {
        List<Digest> siblings = path.siblings();
        if (siblings.isEmpty()) {
            return 0;
        }
        Digest last = siblings.get(siblings.size() - 1);
        return (last.a() | last.b() | last.c()) == 0 ? last.d() : 0;
    }

    /** The bytes that the publisher must have signed if it wrote {@code header}. */
    public byte[] signedMessage(Digest exchange, SliceHeader header) {
        return message(exchange, path.size(), path.rootFrom(MerkleTree.leafHash(header)));
    }

    /** It does not check the credential. */
    public boolean isSignedByPublisher(Digest exchange, SliceHeader header) {
        return header.publisher().app().keys().signing().verifies(signedMessage(exchange, header), signature);
    }

    /** Whether an outsider must believe that the publisher wrote this header: both its credential and its signature are right. */
    public boolean provesPublisher(SliceHeader header, int epoch, Roster roster, SignatureCache signatures) {
        return credential(header).wasValidIn(epoch, roster, signatures)
                && isSigned(roster.exchange(), header, signatures);
    }

    /** As {@link #isSignedByPublisher}, but a request that the cache holds is not checked again. */
    public boolean isSigned(Digest exchange, SliceHeader header, SignatureCache signatures) {
        return signatures.verifies(
                header.publisher().app().keys().signing(), signedMessage(exchange, header), signature);
    }

    /** Not checked. */
    public Credential credential(SliceHeader header) {
        return new Credential(header.publisher().app(), issuerSignature);
    }

    private static byte[] message(Digest exchange, int size, Digest root) {
        return SignaturePurpose.REQUEST.message(exchange, out -> out.u16(size).put(root));
    }

    public static Authorship read(ByteReader in) {
        return new Authorship(MerklePath.read(in), Signature.read(in), Signature.read(in));
    }

    /** Moves past one, making the same checks as {@link #read}. */
    public static void skip(ByteReader in) {
        skipToIssuerSignature(in);
        in.skip(Signature.BYTES);
    }

    public static void skipToIssuerSignature(ByteReader in) {
        MerklePath.skip(in);
        in.skip(Signature.BYTES);
    }

    @Override
    public void write(ByteWriter out) {
        path.write(out);
        signature.write(out);
        issuerSignature.write(out);
    }
}
