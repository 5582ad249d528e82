package org.tallystick.ledger.log;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.roster.Group;

/**
 * What a replica needs in order to let a slice in, and nobody needs afterwards: one tag per member over the
 * slice's digest. Missing or wrong tags only cost a signature check.
 */
public record Authenticator(byte[] tags) implements Encodable {
    public static Authenticator of(List<TagKey> keysByMember, Slice slice) {
        byte[] tags = new byte[keysByMember.size() * TagKey.TAG_BYTES];
        Digest digest = slice.digest();
        for (int member = 0; member < keysByMember.size(); member++) {
            keysByMember.get(member).tag(digest, tags, member * TagKey.TAG_BYTES);
        }
        return new Authenticator(tags);
    }

    public boolean hasValidTag(int member, TagKey key, Digest slice) {
        int end = (member + 1) * TagKey.TAG_BYTES;
        return end <= tags.length && key.verifies(slice, tags, end - TagKey.TAG_BYTES);
    }

    public Authenticator withoutTags() {
        return new Authenticator(new byte[0]);
    }

    public int sizeBytes() {
        return 4 + tags.length;
    }

    public static Authenticator read(ByteReader in) {
        return new Authenticator(in.bytes(Group.MAX_SIZE * TagKey.TAG_BYTES));
    }

    @Override
    public void write(ByteWriter out) {
        out.bytes(tags);
    }
}
