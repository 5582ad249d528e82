package org.tallystick.gateway.kafkajs;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * P4: where those requests with keys went whose answers may have been lost. kafkajs asks the partitioner again at each try, and one of
 * the app's own need not go by the key.
 *
 * <p>An app has one, which only the claim's thread uses. One of the {@link Marks} tells the next gateway the same.
 */
public final class MovedKeys {
    /** P8: a partition that the app has named never changes, so its send must be taken within kafkajs's five retries. */
    private static final int MAX_REFUSALS = 3;

    /**
     * @param records a hash of the producer and its records with keys, whatever their partitions and timestamps
     * @param layout a hash of which of them go to which partition
     * @param partitions how many the client knew those topics to have, together
     */
    record Placing(long records, long layout, long partitions, long atMillis) {
        byte[] asMark() {
            return new ByteWriter().i64(layout).i64(partitions).toArray();
        }

        /** The same records, as an earlier request's mark has them. */
        Placing asIn(byte[] mark) {
            return ByteReader.decode(mark, in -> new Placing(records, in.i64(), in.i64(), atMillis));
        }
    }

    private record Move(Placing from, long toLayout, long version) {}

    private final SequencedMap<Long, Placing> unanswered = new LinkedHashMap<>();
    private final SequencedMap<Move, Integer> refusals = new LinkedHashMap<>();
    private final long idleMillis;

    /** @param idle a batch that is sent again is recognised for this long */
    public MovedKeys(Duration idle) {
        this.idleMillis = idle.toMillis();
    }

    /**
     * Whether the same records may be logged in other partitions, unless they have come to these too often to be a retry.
     *
     * <p>P4: after a growth a key's retry never comes round, however often it is refused. So then only tries that are unchanged count.
     *
     * @param partitions how many the topics have now
     * @param version differs between two tries of kafkajs, which asks for the partitions and stamps its records anew
     */
    boolean refuses(Placing next, long partitions, long version) {
        while (!unanswered.isEmpty() && next.atMillis - unanswered.firstEntry().getValue().atMillis > idleMillis) {
            unanswered.pollFirstEntry();
        }
        Placing earlier = unanswered.get(next.records);
        if (earlier == null || earlier.layout == next.layout) {
            return false;
        }
        int times = refusals.merge(
                new Move(earlier, next.layout, partitions > earlier.partitions ? version : 0), 1, Integer::sum);
        if (refusals.size() > Marks.MAX_MARKS) {
            refusals.pollFirstEntry();
        }
        return times <= MAX_REFUSALS;
    }

    /** Returns whether the same records were there already. */
    boolean onSent(Placing placing) {
        Placing earlier = unanswered.putLast(placing.records, placing);
        if (unanswered.size() > Marks.MAX_MARKS) {
            unanswered.pollFirstEntry();
        }
        return earlier != null;
    }

    /** Takes one of an earlier gateway. */
    void inherit(Placing placing) {
        unanswered.putIfAbsent(placing.records, placing);
    }

    /** Returns false if a later request has taken its place. */
    boolean onAnswered(Placing placing) {
        return unanswered.remove(placing.records, placing);
    }
}
