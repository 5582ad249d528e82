package org.tallystick.ledger.log;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Purpose;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SigningKey;

/** A publisher's one signature over all the slices of a request, and the path from one slice's header to it. */
public record Authorship(MerklePath path, Signature signature) implements Encodable {
    /** Signs a request, and returns each header's share of the signature. */
    public static List<Authorship> sign(Digest exchange, SigningKey key, List<SliceHeader> headers) {
        var tree = new MerkleTree(headers.stream().map(MerkleTree::leafHash).toList());
        Signature signature = key.sign(message(exchange, tree.size(), tree.root()));
        return IntStream.range(0, tree.size())
                .mapToObj(i -> new Authorship(tree.path(i), signature))
                .toList();
    }

    /** The bytes that the publisher must have signed if it wrote {@code header}. */
    public byte[] signedMessage(Digest exchange, SliceHeader header) {
        return message(exchange, path.size(), path.rootFrom(MerkleTree.leafHash(header)));
    }

    private static byte[] message(Digest exchange, int size, Digest root) {
        return Purpose.REQUEST.message(exchange, out -> out.u16(size).put(root));
    }

    public static Authorship read(ByteReader in) {
        return new Authorship(MerklePath.read(in), Signature.read(in));
    }

    /** Moves past one, making the same checks as {@link #read}. */
    public static void skip(ByteReader in) {
        MerklePath.read(in);
        in.skip(Signature.BYTES);
    }

    @Override
    public void write(ByteWriter out) {
        out.put(path).put(signature);
    }
}
