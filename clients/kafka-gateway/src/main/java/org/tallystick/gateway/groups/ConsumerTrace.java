package org.tallystick.gateway.groups;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.positions.KafkaLease;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** What the next gateway must know of a consumer to wait for it. The names are hashed, so that all have the same size. */
record ConsumerTrace(long group, long id, long instanceId, int sessionMillis, int rebalanceMillis)
        implements Encodable {
    static final int BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

    static ConsumerTrace of(GroupConsumer consumer) {
        return new ConsumerTrace(
                hashOf(consumer.terms.groupId()),
                hashOf(consumer.id),
                hashOf(consumer.terms.groupInstanceId()),
                consumer.terms.sessionTimeoutMs(),
                (int) consumer.rebalanceTimeoutMillis());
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
