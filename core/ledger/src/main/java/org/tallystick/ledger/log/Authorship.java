package org.tallystick.ledger.log;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Credential;

/**
 * Shows who wrote a slice: the publisher's one signature over all the slices of a request, the path from this slice's header to
 * it, and its member's signature on the publisher's credential. The log keeps all three, so any reader can prove the author.
 */
public record Authorship(MerklePath path, Signature signature, Signature issuerSignature) implements Encodable {
    /** Signs a request, and returns each header's share of the signature. */
    public static List<Authorship> sign(
            Digest exchange, Credential credential, SigningKey key, List<SliceHeader> headers) {
        var tree = new MerkleTree(headers.stream().map(MerkleTree::leafHash).toList());
        Signature signature = key.sign(message(exchange, tree.size(), tree.root()));
        return IntStream.range(0, tree.size())
                .mapToObj(i -> new Authorship(tree.path(i), signature, credential.issuerSignature()))
                .toList();
    }

    /** The bytes that the publisher must have signed if it wrote {@code header}. */
    public byte[] signedMessage(Digest exchange, SliceHeader header) {
        return message(exchange, path.size(), path.rootFrom(MerkleTree.leafHash(header)));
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
        MerklePath.read(in);
        in.skip(Signature.BYTES);
    }

    @Override
    public void write(ByteWriter out) {
        out.put(path).put(signature).put(issuerSignature);
    }
}
