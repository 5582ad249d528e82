package org.tallystick.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.InspectedMessage;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.EvidenceNotice;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LeaderVote;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.consensus.message.WaitNotice;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/**
 * One node's part in the protocol, for all its partitions. It has no I/O, clock or thread: the same inputs give the same
 * effects. One thread drives it: {@link #setTime}, any number of inputs, {@link #finishTurn}, and again.
 *
 * <p>A slice passes through {@link Requests}, {@link Proposer}, {@link Ordering} and {@link Certification}. When it does
 * not, {@link RequestTimers} notices, {@link ViewChanges} leaves the view and {@link ViewStarts} begins the next.
 */
public final class Replica {
    private static final long TICK_MICROS = 20_000;

    private final Context context;
    private final Partitions partitions;
    private final Peers peers;
    private final Heartbeats heartbeats;
    private final RelaySender relaySender;
    private final Requests requests;
    private final Certification certification;
    private final Rounds rounds;
    private final Ordering ordering;
    private final DeferredProposals deferred;
    private final Proposer proposer;
    private final CatchUp catchUp;
    private final ViewChanges viewChanges;
    private final ViewStarts viewStarts;
    private final RequestTimers requestTimers;
    private final CheckpointTimers checkpointTimers;
    private final AbandonedBatches abandoned;
    private final PreferredLeaders preferredLeaders;
    private final ControlledShutdown controlledShutdown;
    private final Amnesia amnesia;
    private final Rejoins rejoins;
    private final Recoveries recoveries;
    private final BadSignatures badSignatures;
    private final EvidenceFinder evidenceFinder;
    private final RetiredKeys retiredKeys;
    /** Null in group 0. */
    private final @Nullable GovernanceFollower follower;

    private long tickedAt = Context.NEVER;
    private long nextHeartbeatAt = Context.NEVER;
    private long governanceFollowedUp;

    /** @param boot a random number, new at each start */
    public Replica(Seat seat, Tuning tuning, long boot, RecoveredState recovered, Effects effects) {
        context = new Context(seat, tuning, boot, recovered.counter(), effects);
        context.recovery = recovered.recovery();
        partitions = new Partitions(context, recovered);
        var accusations = new Accusations(context);
        var leaderTimeout = new LeaderTimeout(context, accusations, recovered.counter() > 0);
        peers = new Peers(context, leaderTimeout, accusations);
        recovered.witnessed().forEach(progress -> peers.get(progress.signer()).witness(progress));
        var heights = new HeightTable();
        heartbeats = new Heartbeats(context, heights, peers);
        partitions.all().forEach(heartbeats::announce);

        follower = seat.ordersGovernance() ? null : new GovernanceFollower(context, partitions, peers, heartbeats);
        relaySender = new RelaySender(context);
        requests = new Requests(context, partitions, leaderTimeout, relaySender);
        evidenceFinder = new EvidenceFinder(context);
        certification = new Certification(context, partitions, requests, heartbeats, accusations, evidenceFinder);
        rounds = new Rounds(seat.size());
        ordering = new Ordering(context, partitions, rounds, certification);
        deferred = new DeferredProposals(context, ordering);
        proposer = new Proposer(context, partitions, rounds, ordering, requests);
        catchUp = new CatchUp(context, partitions, heights, peers, certification);
        viewChanges = new ViewChanges(context, peers, leaderTimeout, evidenceFinder);
        viewStarts = new ViewStarts(context, certification);
        requestTimers = new RequestTimers(context, peers, leaderTimeout, requests, catchUp, viewChanges);
        checkpointTimers = new CheckpointTimers(context, partitions, peers, leaderTimeout, catchUp, viewChanges);
        abandoned = new AbandonedBatches(context, partitions);
        preferredLeaders = new PreferredLeaders(context, partitions, peers, viewChanges);
        controlledShutdown = new ControlledShutdown(context, partitions, peers, viewChanges);
        amnesia = new Amnesia(context, partitions, peers, recovered);
        recoveries = new Recoveries(context, partitions, peers);
        badSignatures = new BadSignatures(context, partitions, requests, viewChanges);
        retiredKeys = new RetiredKeys(context, partitions, rounds, requests, viewChanges);
        rejoins = new Rejoins(seat, partitions, peers, viewChanges);
        partitions.all().forEach(Partition::markChanged);
    }

    /** The monotonic time drives timers. The wall clock only dates batches. */
    public void setTime(long monotonicMicros, long wallMillis) {
        context.now = monotonicMicros;
        context.sendInterval.onTurnBegun(monotonicMicros);
        context.wallMillis = wallMillis;
    }

    /** While it is, the replica proposes and takes no batches, but goes on voting for those that it has. */
    public void setStoreFull(boolean isFull) {
        context.isStoreFull = isFull;
    }

    public void setDiskSpace(DiskSpace space) {
        if (space != context.diskSpace) {
            context.diskSpace = space;
            partitions.all().forEach(Partition::markChanged);
        }
    }

    /** Begins to give up all its partitions, for good, and says how far that has come. Call it until it is done. */
    public ShutdownProgress leave() {
        return controlledShutdown.proceed();
    }

    /** A slice from a client of this node. */
    public void onSubmission(AuthenticSlice slice) {
        if (peers.standing() == Standing.CURRENT) {
            requests.add(slice, context.self());
        } else {
            context.effects.refused(slice.submission().header(), Refusal.UNAVAILABLE);
        }
    }

    public void onPeerMessage(InspectedMessage inspectedMessage) {
        int sender = inspectedMessage.sender();
        learn(inspectedMessage.roster());
        // A halted replica hears no survey, so it never speaks, and what it has reported stays all that it holds.
        if (context.recovery.isHalted()
                || context.epochs.isRekeyedAfter(inspectedMessage.roster().epoch(), sender)) {
            return;
        }
        Peer peer = peers.get(sender);
        peers.onHeard(peer);
        if (inspectedMessage.isProofOfMalice() && inspectedMessage.message() instanceof BadSignature badSignature) {
            badSignatures.onProofOfMalice(badSignature);
        }
        badSignatures.raise(inspectedMessage);
        switch (inspectedMessage.message()) {
            case Relay _ -> inspectedMessage.slices().forEach(slice -> requests.add(slice, sender));
            case BadSignature _ -> {}
            case WaitNotice waitNotice -> {
                peers.onWaitReported(peer, waitNotice.report().waitMillis());
                context.effects.waitReported(waitNotice.report());
            }
            case Proposal proposal -> {
                catchUp.onProposal(proposal);
                deferred.takeOrDefer(sender, proposal, inspectedMessage.admitted());
            }
            case Envelope envelope -> onEnvelope(envelope);
            case Heartbeat heartbeat -> onHeartbeat(peer, heartbeat);
            case NewViews starts -> {
                for (int i = 0; i < starts.views().size(); i++) {
                    NewView start = starts.views().get(i);
                    ifHonoured(
                            start.partition(),
                            inspectedMessage.keysThrough(i),
                            partition -> viewStarts.onNewView(partition, start));
                }
            }
            case ViewQuery query -> in(query.partition(), partition -> viewStarts.onViewQuery(sender, partition));
            case LockQuery(Height certified) ->
                in(certified.partition(), partition -> viewStarts.onLockQuery(sender, partition, certified.height()));
            case LockChain chain ->
                ifHonoured(
                        chain.proof().leaf().partition(),
                        inspectedMessage.keysThrough(0),
                        partition -> viewStarts.onLockChain(sender, partition, chain, inspectedMessage.keysThrough(0)));
            case Rejoin rejoin -> rejoins.onRejoin(sender, rejoin);
            case HistoryQuery query -> context.effects.serveHistory(sender, query);
            case EvidenceNotice _ -> evidenceFinder.keep(inspectedMessage.proven());
            case LeaderVote leaderVote ->
                in(
                        leaderVote.vote().leaf().partition(),
                        partition -> evidenceFinder.onExhibit(sender, partition, leaderVote));
            case HistoryReply reply
            when reply.id() == HistoryQuery.FOR_COMPARISON -> evidenceFinder.onAnswer(sender, reply);
            case HistoryReply reply -> {
                follow(reply);
                catchUp.onReply(peer, reply);
            }
        }
    }

    /** Evidence that a client has brought, or that this node kept before its start. */
    public void onEvidence(ProvenOffence proven) {
        evidenceFinder.keep(proven);
    }

    /** An answer to {@link Effects#askParent}. */
    public void onGovernance(InspectedMessage inspectedMessage) {
        learn(inspectedMessage.roster());
        if (inspectedMessage.message() instanceof HistoryReply reply) {
            follow(reply);
        }
    }

    private void learn(Roster roster) {
        context.epochs.learn(roster);
        retiredKeys.followUp();
    }

    private void ifHonoured(int id, int keysThrough, Consumer<Partition> action) {
        Partition partition = partitions.get(id);
        if (partition != null && context.epochs.honours(keysThrough, partition, peers.standing())) {
            action.accept(partition);
        }
    }

    private void follow(HistoryReply reply) {
        if (follower != null) {
            follower.onReply(reply);
            followUpGovernance();
        }
    }

    /** The flush last asked for is on the disk, and these came of it. A replica's own votes count only from now. */
    public void onFlushed(List<Envelope> envelopes) {
        context.groupCommit.onFlushed();
        proposer.onFlushed();
        if (follower != null) {
            follower.onFlushed();
        }
        if (!context.epochs.isOwnKeyRetired()) {
            envelopes.forEach(this::onEnvelope);
        }
    }

    private void onEnvelope(Envelope envelope) {
        int signer = envelope.signer();
        for (int i = 0; i < envelope.statements().size(); i++) {
            int index = i;
            switch (envelope.statements().get(i)) {
                case Statement.Vote vote -> ordering.onVote(vote, envelope, i);
                case Statement.AskView ask ->
                    in(ask.partition(), partition -> viewChanges.onAsk(signer, partition, ask.view(), ask.blames()));
                case Statement.ViewChange viewChange ->
                    in(viewChange.partition(), partition -> {
                        viewChanges.onAsk(signer, partition, viewChange.view(), true);
                        if (viewStarts.wantsReport(partition, viewChange)) {
                            viewStarts.onReport(partition, new Signed<>(viewChange, envelope.endorsementOf(index)));
                        }
                    });
                case Statement.Progress progress -> {
                    var signed = new Signed<>(progress, envelope.endorsementOf(i));
                    if (signer != context.self() && peers.get(signer).witness(signed)) {
                        context.groupCommit.witness(signed);
                    }
                }
            }
        }
    }

    private void onHeartbeat(Peer peer, Heartbeat heartbeat) {
        Heartbeat.Survey survey = heartbeats.receive(peer, heartbeat);
        if (survey != null) {
            recoveries.onSurvey(peer.member, survey.recovery());
            amnesia.onSurvey(peer.member, survey);
        }
        catchUp.onHeights(peer, heartbeat.heights(), heartbeat.survey() != null);
        if (follower != null) {
            follower.onHeights(peer, heartbeat.heights());
        }
    }

    /** Messages about a partition that is not known here are dropped. Their senders repeat what matters. */
    private void in(int id, Consumer<Partition> action) {
        Partition partition = partitions.get(id);
        if (partition != null) {
            action.accept(partition);
        }
    }

    /** Runs the timers and sends what the inputs led to. Returns the monotonic time by which to take another turn. */
    public long finishTurn() {
        deferred.resume();
        requests.takeUpWhatWaits();
        followUpChanges();
        if (context.now >= nextTickAt()) {
            tick();
            followUpChanges();
        }
        viewChanges.startWanted();
        viewStarts.broadcastStarts();
        proposer.proposeIfDue();
        followUpChanges();
        long next = Math.min(nextTickAt(), proposer.nextProposalAt());
        next = Math.min(next, relaySender.sendIfDue());
        next = Math.min(next, context.groupCommit.flushIfDue(context.now, context.wallMillis));
        context.sendInterval.onTurnEnded(next);
        return next;
    }

    private long nextTickAt() {
        return requestTimers.isIdle() ? nextHeartbeatAt : tickedAt + TICK_MICROS;
    }

    private void tick() {
        tickedAt = context.now;
        boolean isHeartbeatDue = context.now >= nextHeartbeatAt;
        if (isHeartbeatDue) {
            catchUp.step();
        }
        boolean wasCutOff = peers.standing() == Standing.CUT_OFF;
        peers.update(amnesia.remembersItsVotes());
        if (wasCutOff && peers.standing() != Standing.CUT_OFF) {
            partitions.all().forEach(Partition::giveUpLostProposals);
        }
        viewChanges.tick(partitions.all());
        requestTimers.tick();

        viewStarts.tick();
        if (isHeartbeatDue) {
            nextHeartbeatAt = context.now + context.tuning.heartbeatMicros();
            heartbeats.send();
            checkpointTimers.tick();
            rounds.expire(context.now, catchUp.isChasing());
            abandoned.tick();
            rounds.forEach(viewStarts::askForMissedStarts);
            if (follower != null) {
                follower.step();
            }
            amnesia.step();
            rejoins.step();
            recoveries.step();
            evidenceFinder.step();
            preferredLeaders.step();
            controlledShutdown.step();
        }
    }

    private void followUpChanges() {
        while (!context.changed.isEmpty()) {
            Partition partition = context.changed.removeFirst();
            partition.isChanged = false;
            recoveries.speakIfCovered(partition);
            amnesia.rejoinIfSafe(partition);
            viewStarts.advance(partition);
            ordering.retry(partition);
            if (partition.hasNewLeader) {
                partition.hasNewLeader = false;
                requests.sendToNewLeader(partition);
            }
            proposer.consider(partition);
            requestTimers.watch(partition);
            followUpGovernance();
        }
    }

    private void followUpGovernance() {
        retiredKeys.followUp();
        if (governanceFollowedUp != partitions.governanceHeight()) {
            if (partitions.publishRights.revisedAtHeight() > governanceFollowedUp) {
                requests.dropForbidden();
            }
            governanceFollowedUp = partitions.governanceHeight();
            ordering.retryAll();
            requests.retryEarly();
        }
    }

    /** The number of the recovery that it has reported for and not enacted, or 0. */
    public int awaitedRecovery() {
        return context.recovery.isHalted() ? context.recovery.reportedFor() : 0;
    }

    /** The number of its last recovery if the governance log does not list that, or 0. */
    public int unloggedRecovery() {
        int number = context.recovery.enacted().number();
        return partitions.hasLoggedRecovery(number) ? 0 : number;
    }

    public ReplicaStatus status() {
        int abstaining = 0;
        int changingView = 0;
        int[] led = new int[context.seat.size()];
        for (Partition partition : partitions.all()) {
            abstaining += partition.maySpeak() ? 0 : 1;
            changingView += partition.awaitsLeader() ? 1 : 0;
            led[partition.leader()]++;
        }
        return new ReplicaStatus(
                peers.standing(),
                partitions.all().size(),
                Math.max(abstaining, amnesia.isRejoining() ? 1 : 0),
                changingView,
                context.leaderChanges,
                certification.certifiedBatches(),
                partitions.governanceHeight(),
                IntStream.range(0, led.length).mapToObj(peers::isAlive).toList(),
                Arrays.stream(led).boxed().toList(),
                IntStream.range(0, led.length).mapToObj(peers::isVoting).toList(),
                requests.longestWaitMicros() / 1000);
    }

    /** By member. */
    public List<SharesInUse> sharesInUse() {
        return IntStream.range(0, context.seat.size())
                .mapToObj(partitions::sharesInUse)
                .toList();
    }

    /** By member. */
    public List<PublisherIdsInUse> publisherIdsInUse() {
        return PublisherIdsInUse.in(partitions.all(), context.seat.size());
    }

    public Leadership leadership() {
        return Leadership.of(partitions.all());
    }

    public MemberConduct conduct(int member) {
        return peers.conduct(member);
    }

    /** That of the latest roster that it has proof of. */
    public int epoch() {
        return context.epochs.roster().epoch();
    }

    /** While there are any, the last change of this group's keys is not complete here. */
    public int partitionsAwaitingRekeyCheckpoint() {
        return retiredKeys.awaitingRekeyCheckpoint();
    }

    /** How many batches some honest peer has certified that this replica has not, trimmed ones included. */
    public long batchesBehind() {
        return catchUp.batchesBehind();
    }

    /** The size of the ranges that it has taken from peers in catching up, since this start. */
    public long bytesFetched() {
        return catchUp.bytesFetched();
    }

    /** The view of each partition, by partition ID. {@link LeaderSchedule} gives its leader. */
    public Map<Integer, Long> views() {
        var views = new TreeMap<Integer, Long>();
        partitions.all().forEach(partition -> views.put(partition.id, partition.view()));
        return views;
    }
}
