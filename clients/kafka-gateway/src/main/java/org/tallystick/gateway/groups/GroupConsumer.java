package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;

/** One member of a consumer group. ("Member" is taken: it is an organization that runs the exchange.) */
final class GroupConsumer {
    private static final long BYTES_AROUND_A_PART = 256;

    /** A member that sets its own offsets looks none up, and would be sent at every stranger's look-up. */
    private static final int MAX_NAMINGS = 3;

    final String id;
    final String clientId;
    final String clientHost;
    private final MemoryShare memory;
    private long chargedBytes;
    JoinGroupRequestData terms;
    ConsumerTrace trace;
    byte[] assignment = {};
    long heardAtMillis;

    /** Whether it has been in a generation, here or at an earlier gateway. */
    boolean hasRun;

    /** Whether the gateway has ended its generation. Some clients then drop their ID, and join like new ones. */
    boolean isDismissed;

    private @Nullable CompletableFuture<Boolean> naming;
    private final boolean namesItsGroupOnceItReads;
    private int namings;

    /** The answers that it waits for. While it does, it sends no heartbeats. */
    @Nullable
    CompletableFuture<JoinGroupResponseData> joining;

    @Nullable
    CompletableFuture<SyncGroupResponseData> syncing;

    GroupConsumer(String id, GroupCoordinator.Caller caller, JoinGroupRequestData terms) {
        this.id = id;
        this.clientId = caller.clientId();
        this.clientHost = caller.host();
        this.memory = caller.memory();
        this.namesItsGroupOnceItReads = caller.software().namesItsGroupOnceItReads();
        this.terms = terms;
        this.trace = ConsumerTrace.of(this);
    }

    /** Its terms and its assignment outlive its connection, so its user is charged for them until {@link #release}. */
    void charge() {
        release();
        chargedBytes = BYTES_AROUND_A_PART
                + clientId.length()
                + assignment.length
                + terms.size(new ObjectSerializationCache(), JoinGroupRequestData.HIGHEST_SUPPORTED_VERSION)
                + BYTES_AROUND_A_PART * terms.protocols().size();
        memory.takeAnyway(chargedBytes);
    }

    void release() {
        memory.give(chargedBytes);
        chargedBytes = 0;
    }

    boolean speaks(String protocol) {
        return terms.protocols().find(protocol) != null;
    }

    byte[] subscription(String protocol) {
        return speaks(protocol) ? terms.protocols().find(protocol).metadata() : new byte[0];
    }

    List<byte[]> subscriptions() {
        return terms.protocols().stream()
                .map(JoinGroupRequestProtocol::metadata)
                .toList();
    }

    long rebalanceTimeoutMillis() {
        return terms.rebalanceTimeoutMs() < 0 ? terms.sessionTimeoutMs() : terms.rebalanceTimeoutMs();
    }

    boolean isSilent(long nowMillis) {
        return joining == null && syncing == null && nowMillis - heardAtMillis > terms.sessionTimeoutMs();
    }

    void answerJoin(JoinGroupResponseData answer, long nowMillis) {
        if (joining != null) {
            heardAtMillis = nowMillis;
            joining.complete(answer.setMemberId(id));
            joining = null;
        }
    }

    void answerSync(SyncGroupResponseData answer, long nowMillis) {
        if (syncing != null) {
            heardAtMillis = nowMillis;
            syncing.complete(answer);
            syncing = null;
        }
    }

    /** See {@link ConsumerGroup#sendToNameIt}. */
    CompletableFuture<Boolean> whenSentToNameItsGroup() {
        if (naming == null && namesItsGroupOnceItReads && namings < MAX_NAMINGS) {
            naming = new CompletableFuture<>();
        }
        return naming == null ? CompletableFuture.completedFuture(false) : naming;
    }

    /** Returns whether a look-up was waiting for that. */
    boolean answerNaming(boolean isSent) {
        CompletableFuture<Boolean> awaited = naming;
        if (awaited == null) {
            return false;
        }
        naming = null;
        namings += isSent ? 1 : 0;
        awaited.complete(true);
        return true;
    }

    void onSeenToBegin() {
        namings = 0;
    }

    /** Ends whatever it waits for. */
    void turnAway(Errors error, long nowMillis) {
        answerNaming(false);
        answerJoin(new JoinGroupResponseData().setErrorCode(error.code()), nowMillis);
        answerSync(new SyncGroupResponseData().setErrorCode(error.code()), nowMillis);
    }

    /** Whether both subscribe to the same topics. The rest of a subscription, such as the partitions owned, changes with a restart. */
    boolean wantsTheSameAs(GroupConsumer other, String protocol) {
        try {
            return terms.protocolType().equals("consumer")
                    && speaks(protocol)
                    && topics(protocol).equals(other.topics(protocol));
        } catch (MalformedException e) {
            return false;
        }
    }

    /** By topic, one more than the highest partition that it is assigned. */
    Map<String, Integer> assignedCounts() {
        return assigned().stream()
                .collect(Collectors.toMap(TopicPartition::topic, partition -> partition.partition() + 1, Math::max));
    }

    List<TopicPartition> assigned() {
        return partitionsIn(terms.protocolType(), assignment);
    }

    /** Empty if the assignment is not a consumer's. */
    static List<TopicPartition> partitionsIn(String protocolType, byte[] assignment) {
        if (!protocolType.equals("consumer")) {
            return List.of();
        }
        var partitions = new ArrayList<TopicPartition>();
        try {
            var in = new ByteReader(assignment);
            in.skip(Short.BYTES);
            for (int topics = in.u32(); topics > 0; topics--) {
                String topic = in.string(Short.MAX_VALUE);
                in.list(in.remaining(), ByteReader::u32).stream()
                        .filter(index -> index >= 0)
                        .forEach(index -> partitions.add(new TopicPartition(topic, index)));
            }
            return partitions;
        } catch (MalformedException e) {
            return List.of();
        }
    }

    private Set<String> topics(String protocol) {
        var in = new ByteReader(subscription(protocol));
        in.skip(Short.BYTES);
        return Set.copyOf(in.list(in.remaining(), topic -> topic.string(Short.MAX_VALUE)));
    }
}
