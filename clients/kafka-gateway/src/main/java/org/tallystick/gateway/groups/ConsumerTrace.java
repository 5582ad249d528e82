package org.tallystick.gateway.groups;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.KafkaLease;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** What the next gateway must know of a consumer to wait for it. The names are hashed, so that all have the same size. */
record ConsumerTrace(long group, long id, long instanceId, int sessionMillis, int rebalanceMillis)
        implements Encodable {
    static final int BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

    private static final long WAITING_CLIENT = 0;
    private static final long GENERATION = 1;

    static ConsumerTrace of(GroupConsumer consumer) {
        return new ConsumerTrace(
                hashOf(consumer.terms.groupId()),
                hashOf(consumer.id),
                hashOf(consumer.terms.groupInstanceId()),
                consumer.terms.sessionTimeoutMs(),
                (int) consumer.rebalanceTimeoutMillis());
    }

    /** It follows the group's consumers. Format level 2 takes it for a consumer of no group, which has timed out. */
    static ConsumerTrace ofGeneration(long group, int generation) {
        return new ConsumerTrace(GENERATION, group, generation, 0, 0);
    }

    boolean isAGeneration() {
        return group == GENERATION;
    }

    /** Without the clients that gateways of format level 3 listed as waiting for a native reader. */
    static List<ConsumerTrace> allIn(byte[] note) {
        return new ByteReader(note)
                .repeat(note.length / BYTES, ConsumerTrace::read).stream()
                        .filter(trace -> trace.group != WAITING_CLIENT)
                        .toList();
    }

    static long hashOf(@Nullable String name) {
        return name == null ? 0 : KafkaLease.hashOf(name);
    }

    static ConsumerTrace read(ByteReader in) {
        return new ConsumerTrace(in.i64(), in.i64(), in.i64(), in.u32(), in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(group).i64(id).i64(instanceId).u32(sessionMillis).u32(rebalanceMillis);
    }
}
