package org.tallystick.ledger.log;

import java.util.Arrays;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;

/**
 * What a replica needs in order to let a slice in, and nobody needs afterwards: the signature of the publisher's
 * credential, and one tag per member over the slice's digest. Missing or wrong tags only cost a signature check.
 */
public record Admission(Signature issuerSignature, byte[] tags) implements Encodable {
    public static Admission of(Credential credential, List<TagKey> keysByMember, Slice slice) {
        var tags = new ByteWriter(keysByMember.size() * TagKey.TAG_BYTES);
        keysByMember.forEach(key -> tags.raw(key.tag(slice.digest())));
        return new Admission(credential.issuerSignature(), tags.array());
    }

    public boolean hasValidTag(int member, TagKey key, Slice slice) {
        int end = (member + 1) * TagKey.TAG_BYTES;
        return end <= tags.length
                && key.verifies(slice.digest(), Arrays.copyOfRange(tags, end - TagKey.TAG_BYTES, end));
    }

    public int sizeBytes() {
        return Signature.BYTES + 4 + tags.length;
    }

    public static Admission read(ByteReader in) {
        return new Admission(Signature.read(in), in.bytes(Group.MAX_SIZE * TagKey.TAG_BYTES));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(issuerSignature).bytes(tags);
    }
}
