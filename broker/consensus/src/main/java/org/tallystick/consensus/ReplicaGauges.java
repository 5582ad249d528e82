package org.tallystick.consensus;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.consensus.catchup.CatchUp;
import org.tallystick.consensus.catchup.LostGovernance;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.Lateness;
import org.tallystick.consensus.health.LeaderTimeout;
import org.tallystick.consensus.health.MemberConduct;
import org.tallystick.consensus.health.PeerGauges;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.health.PreferredLeaders;
import org.tallystick.consensus.health.Strain;
import org.tallystick.consensus.intake.RequestTimers;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;

/** What operators and clients are shown of a replica. It only reads, and nothing that the replica does depends on it. Use it on the replica's thread. */
public final class ReplicaGauges {
    private final Environment env;
    private final Core core;
    private final Partitions partitions;
    private final Strain strain;
    private final Lateness lateness;
    private final LeaderTimeout timeout;
    private final Peers peers;
    private final PeerGauges peerGauges;
    private final PreferredLeaders preferredLeaders;
    private final RequestTimers requestTimers;
    private final CatchUp catchUp;
    private final LostGovernance lostGovernance;

    ReplicaGauges(
            Core core,
            Strain strain,
            Lateness lateness,
            LeaderTimeout timeout,
            PeerGauges peerGauges,
            PreferredLeaders preferredLeaders,
            RequestTimers requestTimers,
            CatchUp catchUp,
            LostGovernance lostGovernance) {
        this.env = peerGauges.env();
        this.core = core;
        this.partitions = core.partitions();
        this.strain = strain;
        this.lateness = lateness;
        this.timeout = timeout;
        this.peers = peerGauges.peers();
        this.peerGauges = peerGauges;
        this.preferredLeaders = preferredLeaders;
        this.requestTimers = requestTimers;
        this.catchUp = catchUp;
        this.lostGovernance = lostGovernance;
    }

    /**
     * How high the batches go that it has voted for, and that may still be certified. Once the log is so high, none of them is left. A
     * batch that it has let go of counts as the next height, since any further certificate makes it void, and one is then due.
     */
    public long heightBacked(int id) {
        Partition partition = partitions.get(id);
        return partition == null
                ? 0
                : Math.max(
                        partition.chain.tipHeight(),
                        partition.certifiedHeight()
                                + (timeout.timesOf(partition).hasAbandoned() ? 1 : 0));
    }

    /** How many authority keys in use have signed its last recovery, or 0 if it can prove none. */
    public int recoverySigners() {
        return core.recoverySigners();
    }

    /** The number of its last recovery if the governance log does not list that, or 0. */
    public int unloggedRecovery() {
        int number = core.recovery().enacted().number();
        boolean isLogged = partitions
                .catalog()
                .recoveries()
                .numbered(env.seat().groupId(), number)
                .findFirst()
                .isPresent();
        return isLogged ? 0 : number;
    }

    /** By member. */
    public List<SharesInUse> sharesInUse() {
        return IntStream.range(0, env.seat().size())
                .mapToObj(member -> SharesInUse.of(member, core, env.wallMillis()))
                .toList();
    }

    /** How many open proposals this node's member has yet to vote on. */
    public long proposalsAwaitingVote() {
        Catalog catalog = partitions.catalog();
        String own = catalog.roster().memberName(env.self());
        return catalog.decisions().all().stream()
                .filter(decision -> decision.stateAt(catalog.dateBy(env.wallMillis())) == Decision.State.OPEN
                        && decision.awaitsVoteOf(own, catalog.roster()))
                .count();
    }

    /** Looks at a few more partitions. */
    public void countPublisherIds(PublisherIdsInUse.Count count) {
        count.goOn(partitions.all());
    }

    public Leadership leadership() {
        return Leadership.of(partitions.all(), requestTimers::awaitsLeader);
    }

    public LeaderGauges leaderGauges() {
        return new LeaderGauges(
                timeout.periodMicros(), lateness.allowanceMicros(), strain.micros(), preferredLeaders.borrowed());
    }

    public MemberConduct conduct(int member) {
        return peers.fitness.conduct(member);
    }

    /** The last recovery of group 0, by the governance log that this replica has. */
    public int governanceRecovery() {
        return core.partitions().catalog().recovery();
    }

    /** The exchange's format level, by the governance log that this replica has. */
    public int formatLevel() {
        return core.partitions().catalog().level();
    }

    /** While there are any, the last change of this group's keys is not complete here. */
    public int partitionsAwaitingRekeyCheckpoint() {
        return core.checkpoints().partitionsAwaitingRekey();
    }

    /** How many batches some honest peer has certified that this replica has not, trimmed ones included. */
    public long batchesBehind() {
        return peerGauges.batchesBehind();
    }

    /** In how many partitions it is seconds behind an honest peer, so that no quorum could count on it there. */
    public int partitionsFarBehind() {
        return peerGauges.partitionsFarBehind();
    }

    /** True if the member says that it votes, but its votes do not arrive, or it stays seconds behind. */
    public boolean isTrailing(int member) {
        return peerGauges.turnout().isTrailing(member);
    }

    /** The partitions of its group in which it holds batches that a recovery gave up. */
    public Set<Integer> partitionsWithLostBatches() {
        return partitions.all().stream()
                .filter(Partition::holdsLostBatches)
                .map(partition -> partition.id)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** In how many partitions it holds batches that a recovery gave up, its copy of the governance log included. Only an empty folder mends that. */
    public long partitionsOnALostBranch() {
        return partitions.all().stream()
                        .filter(partition -> !partition.maySpeak() && partition.holdsLostBatches())
                        .count()
                + (lostGovernance.isShown() ? 1 : 0);
    }

    /** In how many partitions it is silent, since it holds nothing there that the members before the last change of the size have certified. */
    public long partitionsBehindTheGate() {
        return partitions.all().stream().filter(Partition::isBehindTheGate).count();
    }

    /** The size of the ranges that it has taken from peers in catching up, since this start. */
    public long bytesFetched() {
        return catchUp.bytesFetched();
    }
}
