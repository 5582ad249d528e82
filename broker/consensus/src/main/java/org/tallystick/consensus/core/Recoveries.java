package org.tallystick.consensus.core;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryLog;
import org.tallystick.ledger.governance.RecoveryWitnesses;
import org.tallystick.ledger.governance.SignedRecovery;

/**
 * A running replica's part in a recovery beyond f. The operator enacts one on the stopped node. From then on the replica is in
 * the recovery's views, and stays silent in each partition until it holds the base. docs/reference/protocol.md has the argument.
 */
final class Recoveries {
    private final Partitions partitions;
    private final Epochs epochs;
    private final Partition.Shared shared;
    private final Amnesia amnesia;
    private final Effects effects;

    /** By member, the number of the last recovery that it has stated, or -1. A bare word can only keep that member from being counted. */
    private final ByKey<Integer> stated;

    private final RecoveryWitnesses witnesses;

    /** By member, other signatures of the enacted recovery, until they are checked against a roster that peers have vouched for. */
    private final Map<Integer, SignedRecovery> deferred = new TreeMap<>();

    private long mostAgreeing;
    private long mostRemembering;

    // How many keys in use have signed the enacted recovery, and the epoch in which they were counted.
    private int signersInUse;
    private int countedInEpoch = -1;
    private int loggedRecordsSeen;

    Recoveries(Partitions partitions, Epochs epochs, Partition.Shared shared, Amnesia amnesia, Effects effects) {
        this.amnesia = amnesia;
        this.partitions = partitions;
        this.epochs = epochs;
        this.shared = shared;
        this.effects = effects;
        stated = epochs.byKey(_ -> -1);
        witnesses = new RecoveryWitnesses(shared.seat().groupId(), shared.seat().size());
    }

    /**
     * A node that missed a recovery, or has lost its disk since, takes it from peers that show the authorities' signatures. No number
     * of peers would do without those: seats can lie in turn, and a retired key can speak to a node that has not heard of the change (P2).
     * The proof waits for {@link #takeDeferred}, since it may have been inspected under an earlier roster.
     *
     * @param signers what {@link SignedRecovery#signersInUse} says of the survey's recovery
     */
    void onSurvey(int member, Heartbeat.Survey survey, int signers) {
        // To forget its earlier word is as safe as if the network had lost that.
        stated.set(member, survey.recovery().number());
        SignedRecovery theirs = survey.signedRecovery();
        if (theirs != null && theirs.bases().number() > enacted().number()) {
            witnesses.add(member, theirs, signers, epochs.roster());
        } else if (theirs != null && theirs.bases().number() == enacted().number() && signers > signersInUse()) {
            deferred.put(member, theirs);
        }
    }

    /**
     * To a replica that has missed changes, their retired keys are keys in use, and with the liars' they can be a quorum. The peers that
     * vouch for its disk have told it of the changes. Returns true if it follows a further recovery now.
     */
    boolean takeDeferred() {
        if (!shared.eligibility().isDiskVouchedFor()) {
            return false;
        }
        SignedRecovery later = witnesses.provenAfter(enacted().number(), epochs.roster());
        if (later != null) {
            store(later);
            follow(later.bases());
        }
        deferred.values().forEach(this::keepIfBetterSigned);
        deferred.clear();
        return later != null;
    }

    /** Call it after each heartbeat. */
    void countAgreeing(PeerStatus peers) {
        int[] agreeing = IntStream.range(0, stated.size())
                .filter(member -> stated.get(member) >= 0 && !isAhead(member))
                .toArray();
        mostAgreeing = Math.max(mostAgreeing, agreeing.length);
        mostRemembering = Math.max(
                mostRemembering,
                IntStream.of(agreeing).filter(peers::remembersItsVotes).count());
    }

    /**
     * True once a quorum has known of no later recovery than this replica does. Until then it stores no peer's history, which may be a
     * lost branch that it could never leave again (P7, P8). With amnesia it counts itself only beside peers that have none.
     */
    boolean isConfirmed() {
        int quorum = shared.seat().quorum();
        return mostAgreeing >= quorum || 1 + (amnesia.isPresent() ? mostRemembering : mostAgreeing) >= quorum;
    }

    /** A disk of format level 1 has its recovery's bases without the signatures, which the governance log may hold. */
    void takeLoggedSignatures() {
        RecoveryLog logged = partitions.catalog().recoveries();
        if (loggedRecordsSeen < logged.records()) {
            loggedRecordsSeen = logged.records();
            logged.numbered(shared.seat().groupId(), enacted().number())
                    .map(approved -> new SignedRecovery(approved, enacted()))
                    .forEach(this::keepIfBetterSigned);
        }
    }

    /** An authority that changes its key signs again, and one node then spreads that to all. */
    private void keepIfBetterSigned(SignedRecovery other) {
        int signers = other.signersInUse(epochs.roster(), shared.seat().groupId());
        if (signers > signersInUse() && other.bases().equals(enacted())) {
            store(other);
            shared.listener().onRecovery();
        }
    }

    int signersInUse() {
        if (countedInEpoch != epochs.roster().epoch()) {
            SignedRecovery own = shared.eligibility().recovery().signed();
            signersInUse = own == null
                    ? 0
                    : own.signersInUse(epochs.roster(), shared.seat().groupId());
            countedInEpoch = epochs.roster().epoch();
        }
        return signersInUse;
    }

    /** True if the member has last stated a recovery that this replica does not know. */
    boolean isAhead(int member) {
        return stated.get(member) > enacted().number();
    }

    private RecoveryBases enacted() {
        return shared.eligibility().recovery().enacted();
    }

    private void store(SignedRecovery recovery) {
        shared.eligibility().onEnacted(recovery);
        shared.groupCommit().record(shared.eligibility().recovery());
        countedInEpoch = -1;
        effects.recoveryLearned(shared.eligibility().recovery());
    }

    private void follow(RecoveryBases recovery) {
        effects.note("This node has learned of recovery " + recovery.number() + " from its peers.");
        for (Partition partition : partitions.all()) {
            if (partition.holdsLostBatches()) {
                effects.note("In partition ID " + partition.id + " this node holds certified batches that recovery "
                        + recovery.number()
                        + " gave up, so it cannot follow the others there. Stop it, keep its data folder"
                        + " as the only copy of those batches, and start it with an empty one.");
            }
            partition.followRecovery();
            partition.markChanged();
        }
        shared.listener().onRecovery();
    }
}
