package org.tallystick.serving;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.proof.TopicEnds;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.KeyRefusal;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** What serving needs from its node. Every method may be called from any of its threads, and none may block. */
public interface ServingHost {
    /** A clock that never goes back, and starts at 0 or above. */
    long nowMicros();

    /** The date by which the replica judges publisher IDs. */
    long dateMillis();

    /**
     * Queues a slice for {@link Replica#onSubmission}. False if the queue is full.
     *
     * @param waitedMicros how long it has waited for admission
     */
    boolean submit(AuthenticSlice slice, long waitedMicros);

    /** From 0 while the store keeps up, to 1 when no more slices should be let in. */
    default double storePressure() {
        return 0;
    }

    /** Asked only while serving is set up. */
    default AdmissionSizes admissionSizes() {
        return AdmissionSizes.DEFAULT;
    }

    /** Runs a task that may wait for the disk, on another thread. A shard has at most 16 unfinished. Drops none. */
    void read(Runnable task);

    /**
     * The same for reads of old history, which may take long and are never urgent. They need threads of their own, and
     * few, since that is all that keeps them from taking the machine. A shard has at most 4 unfinished.
     */
    void readBacklog(Runnable task);

    /**
     * The same for a read that has thrown {@link ColdReadException} on the other threads. It may wait long for an object store. A shard
     * has at most 32 unfinished.
     */
    default void readCold(Runnable task) {
        readBacklog(task);
    }

    /** Runs a short task on the replica's thread. A connection has only a few unfinished. Drops none. */
    void withReplica(Consumer<Replica> task);

    /** The same, for a task that is given {@link Replica#heightOwed} and {@code ReplicaGauges.heightBacked}. A shard has one unfinished. */
    void withHeightsOwed(BiConsumer<IntToLongFunction, IntToLongFunction> task);

    /**
     * Has the group's members sign their standings over a challenge that covers the nonce. Calls back once, on any thread, with the path
     * to that challenge and the answers. A connection has one unfinished.
     */
    void gatherStandings(Digest nonce, BiConsumer<MerklePath, List<SignedStanding>> then);

    /** Signs it with the node's key. A connection has one question for that unfinished. */
    TopicEnds sign(TopicEnds.Draft ends, Digest subject);

    /** Answers with its member's secret, and bounds that work for each member. Calls back once, on any thread. */
    default void answerWithSecret(AppId app, ToNode.KeyRequest request, Consumer<ToClient> then) {
        then.accept(new ToClient.KeyRefused(request.id(), KeyRefusal.LACKS_SECRET));
    }

    /** See {@link NodeStatus#NEEDS_SECRET}. */
    default boolean needsItsMembersSecret() {
        return false;
    }

    /** The node's own counters, for status reports. Called on the replica's thread. Names follow {@link Names}. */
    Map<String, Long> counters();

    /** A read found damage. The client has been sent elsewhere; the operator has yet to be told. */
    void onDamage(int partition, DamagedHistoryException damage);
}
