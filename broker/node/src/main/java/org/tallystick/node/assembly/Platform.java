package org.tallystick.node.assembly;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.grants.KeyKeeper;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.node.work.ReplicaQueue;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.ShardThread;
import org.tallystick.storage.Store;

/** The time, threads, disk and network that a {@link NodeAssembly} runs on. This is all that the simulator replaces. */
public interface Platform {
    /** The kinds of work that have threads of their own. Reads of one kind may run side by side. */
    enum Job {
        FLUSHES,
        CLIENT_READS,
        BACKLOG_READS,
        PEER_READS,
        MONITORING,
        SCRUBBING,
        KEYS
    }

    /** Takes what a node of a group above has answered. */
    interface ParentAnswers {
        void accept(int member, PeerMessage answer) throws InvalidProofException;
    }

    // Time

    /** A clock that never goes back, and starts at 0 or above. */
    long nowMicros();

    long dateMillis();

    /** How much processor time the calling thread has had. */
    long processorMicros();

    /** How many the node may use for this group. */
    double cores();

    // Threads

    /** One source's way to the replica's thread. That thread calls {@link NodeAssembly#turn} when it has input, or is due. */
    ReplicaQueue newInbox();

    /** The threads on which clients are served. */
    List<ShardThread> shardThreads();

    Worker worker(Job job);

    // Disk

    Store store();

    /** Adds what the machine knows about the store from outside it. Throws if that shows that the node must not run from it. */
    default RecoveredState stateToStartFrom(RecoveredState stored) {
        return stored;
    }

    /** The way into the store's journal. */
    default Journal journal() {
        return store();
    }

    /** Runs the task once the last append is over. A real one is over when it returns, and a simulated one may be later. */
    default void afterAppend(Runnable task) {
        task.run();
    }

    Scrubber.Rate scrubRate();

    /** Null if the node keeps all its history on the disk. */
    default @Nullable ColdWork cold() {
        return null;
    }

    /** It stores each new roster before it hands that out. */
    LatestRoster rosters();

    /** What hands out keys with the member's secret, on the thread for {@link Job#KEYS}. Null if the node can have no secret. */
    default @Nullable KeyKeeper keyKeeper() {
        return null;
    }

    /** The evidence that earlier runs have kept. */
    List<ProvenOffence> loadEvidence();

    /** Must not wait for the disk. */
    void keepEvidence(ProvenOffence offence);

    // Network

    PeerSender peers();

    /** See {@link Effects#absent}. */
    void setAbsent(long members);

    /** See {@link Effects#redial}. */
    void redial(int member);

    /** See {@link Effects#rejected}. */
    void reject(int member, InvalidProofException problem);

    /** Asks this member's node in a group above this one for the governance log. The question or its answer may be lost. */
    void askAncestor(int group, int member, ParentQuestion question, ParentAnswers answers);

    /** From now on connections are judged by this roster's groups and keys too. */
    void learn(Roster roster);
}
