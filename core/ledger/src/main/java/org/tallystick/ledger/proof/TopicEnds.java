package org.tallystick.ledger.proof;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.KeyPeriod;
import org.tallystick.ledger.roster.Roster;

/**
 * A node's signed word on how far a topic had come. An idle partition has no later batch that could show where it ends, and no batch shows
 * how many partitions there are. But a quorum has prepared whatever can be certified, so any quorum of these words has an honest one that covers it.
 *
 * @param epoch that of the latest roster that the node knew
 * @param topic the ID of its first partition
 * @param heights for each of the topic's partitions that the node's group hosts, in order: by that date it had voted for no higher batch that could still be certified
 */
public record TopicEnds(
        int member, int epoch, int topic, int partitionCount, long dateMillis, List<Long> heights, Signature signature)
        implements Encodable {
    /** As many as a topic may have partitions. */
    private static final int MAX_HEIGHTS = 10_000;

    /** What a node knows before it signs. */
    public record Draft(int topic, int partitionCount, long dateMillis, List<Long> heights) {
        /** @param subject the asker's, which ties the word to one file */
        public TopicEnds signedBy(Roster roster, int group, int member, SigningKey key, Digest subject) {
            byte[] message = message(roster.exchange(), group, member, roster.epoch(), subject);
            return new TopicEnds(member, roster.epoch(), topic, partitionCount, dateMillis, heights, key.sign(message));
        }

        private byte[] message(Digest exchange, int group, int member, int epoch, Digest subject) {
            return SignaturePurpose.ENDS.message(
                    exchange,
                    out -> write(out.put(subject).u16(group).u8(member).u32(epoch)));
        }

        private void write(ByteWriter out) {
            out.u32(topic).u32(partitionCount).i64(dateMillis).u32(heights.size());
            heights.forEach(out::i64);
        }
    }

    private Draft draft() {
        return new Draft(topic, partitionCount, dateMillis, heights);
    }

    /** Returns the key that signed it, which may have been retired since. */
    public KeyPeriod verify(Verifier verifier, int group, Digest subject) throws InvalidProofException {
        Roster roster = verifier.roster();
        InvalidProofException.check(epoch <= roster.epoch(), "a node's word is from a later epoch than the roster");
        // Otherwise a lying newcomer would count towards the smaller quorum of nodes that have not heard of it.
        InvalidProofException.check(
                roster.seatHistory().generationIn(epoch).hasSeat(member),
                "a node had no seat in the epoch of its word");
        KeyPeriod key = verifier.verifyWord(
                group, member, draft().message(roster.exchange(), group, member, epoch, subject), signature, epoch);
        InvalidProofException.check(key.through() >= epoch, "a key that signed a node's word was retired before");
        return key;
    }

    public static TopicEnds read(ByteReader in) {
        return new TopicEnds(
                in.u8(),
                in.u32(),
                in.u32(),
                in.u32(),
                in.u64(),
                in.list(MAX_HEIGHTS, ByteReader::u64),
                Signature.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        draft().write(out.u8(member).u32(epoch));
        out.put(signature);
    }
}
