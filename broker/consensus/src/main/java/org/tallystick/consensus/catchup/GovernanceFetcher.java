package org.tallystick.consensus.catchup;

import java.util.List;
import java.util.Optional;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.health.Pacemaker;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.ParentQuestion;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.Standing;

/**
 * Fetches the governance log in a group that does not order it. It asks the parent group and its own peers, and takes a batch that
 * f + 1 members offer. So an honest node holds it, and liars cannot bring in one that a recovery of group 0 has lost. A bad source costs only time.
 */
public final class GovernanceFetcher {
    /** Another member's node in the parent group is asked at every so many steps, in case its own is down or stale. */
    private static final int STEPS_PER_SECOND_OPINION = 5;
    /** Catch-up numbers its queries from 1 up, and repairs count down. */
    private static final long QUERY_ID = 0;

    /**
     * A node that starts empty asks only the parent group for so many steps. Its peers may be on a branch that a recovery of group 0
     * has lost, and it could not leave that again.
     */
    private static final int STEPS_WITHOUT_PEERS = 30;

    /**
     * After so many steps one member's offer is enough, if the batch is new. Group 0 or the parent group may fail when only a few nodes
     * have it, and those must still be able to pass it on.
     */
    private static final int STEPS_FOR_OTHERS_TO_OFFER = 10;

    /** For so many steps nothing but the governance log must keep a node from being current, before it takes one member's word for it. */
    private static final int STEPS_UNTIL_STUCK = 300;

    private final GovernanceOffers offers = new GovernanceOffers();
    private final ParentCheck parentCheck;
    private final Environment env;
    private final Core core;
    private final Peers peers;
    private final Pacemaker pacemaker;
    private final DiskState disk;
    private long steps;
    /** The last step at which the log grew, or nothing was on offer. */
    private long settledAtStep;

    /** The steps in a row in which only the governance log has kept it from being current. */
    private long stepsHeldBack;

    private long askedOthersAtStep = -1;
    private boolean startedEmpty;
    private boolean hasNotedARival;

    public GovernanceFetcher(Environment env, Core core, Peers peers, Pacemaker pacemaker, DiskState disk) {
        this.pacemaker = pacemaker;
        this.env = env;
        this.core = core;
        this.peers = peers;
        this.disk = disk;
        parentCheck = new ParentCheck(env);
    }

    public ParentCheck parentCheck() {
        return parentCheck;
    }

    /** Once for each heartbeat. */
    public void step() {
        startedEmpty |= core.partitions().governanceHeight() == 0;
        steps++;
        stepsHeldBack = peers.lacksOnlyGovernance() ? stepsHeldBack + 1 : 0;
        takeOffers();
        long height = core.partitions().governanceHeight();
        List<Peer> others = peers.others();
        parentCheck.onHeight(height);
        if (!parentCheck.step(core.partitions().catalog(), peers.standing() == Standing.CUT_OFF)) {
            askParent(env.self(), height);
            if (steps % STEPS_PER_SECOND_OPINION == 0) {
                askParent(inTurn(others, steps / STEPS_PER_SECOND_OPINION).member, height);
            }
        }
        List<Peer> ahead =
                others.stream().filter(peer -> peer.governanceHeight() > height).toList();
        if (!ahead.isEmpty()) {
            askPeer(inTurn(ahead, steps), height);
        }
        askOthersAboutOffers();
    }

    private void askParent(int member, long height) {
        int recovery = core.partitions().catalog().recovery();
        parentCheck.ancestors.ask(member, new ParentQuestion(height, recovery, ParentCheck.NO_STAMP));
    }

    private void askPeer(Peer peer, long height) {
        if (hearsPeers() && peer.governanceHeight() > height) {
            var after = new Height(Catalog.GOVERNANCE_PARTITION, height);
            env.effects().send(peer.member, new HistoryQuery(Purpose.CATCH_UP, QUERY_ID, List.of(after)));
        }
    }

    /** Asks 2f further members, of which f are honest. It does so once a step at most, however often a liar sends its offer. */
    private void askOthersAboutOffers() {
        if (offers.isEmpty() || askedOthersAtStep == steps) {
            return;
        }
        askedOthersAtStep = steps;
        long height = core.partitions().governanceHeight();
        List<Peer> silent = peers.others().stream()
                .filter(peer -> !offers.hasOneFrom(peer.member))
                .toList();
        int count = Math.min(silent.size(), 2 * env.seat().maxFaulty());
        for (int i = 0; i < count; i++) {
            Peer peer = inTurn(silent, steps * count + i);
            askParent(peer.member, height);
            askPeer(peer, height);
        }
    }

    /** A liar does not wait to be asked, so a peer's ranges count only when its peers may be asked. */
    public boolean hearsPeers() {
        boolean isEmpty = startedEmpty || core.partitions().governanceHeight() == 0;
        return !isEmpty || steps > STEPS_WITHOUT_PEERS;
    }

    /** Nodes start at different places, so that they do not all ask the same one. */
    private Peer inTurn(List<Peer> sources, long turn) {
        return sources.get((int) ((turn + env.self()) % sources.size()));
    }

    public void onHeardFromAncestor(int group, int member) {
        parentCheck.ancestors.onAnswer(group, member);
    }

    /** The member's seat has changed, so a thief of its retired keys may have spoken for it. */
    public void forget(int member) {
        offers.forget(member);
        parentCheck.forget(member);
        parentCheck.onHeight(core.partitions().governanceHeight());
    }

    public void onReply(int member, boolean isFromParent, HistoryReply reply) {
        for (CertifiedRange range : reply.ranges()) {
            if (range.partition() == Catalog.GOVERNANCE_PARTITION) {
                noteIfRival(range);
                offers.add(
                        new GovernanceOffers.Source(member, isFromParent),
                        range,
                        core.partitions().catalog().head());
                takeOffers();
                askOthersAboutOffers();
            }
        }
        if (isFromParent) {
            List<CertifiedRange> more = reply.ranges();
            parentCheck.onAnswer(
                    member,
                    reply.id(),
                    more.isEmpty() ? 0 : more.getLast().last().height());
            parentCheck.onHeight(core.partitions().governanceHeight());
        }
    }

    private void takeOffers() {
        settledAtStep = offers.isEmpty() ? steps : settledAtStep;
        if (!offers.isEmpty() && !disk.isBehind()) {
            offers.heldByMoreThan(env.seat().maxFaulty()).or(this::loneOffer).ifPresent(range -> {
                core.onGovernanceRange(range);
                offers.keepThoseThatContinue(core.partitions().catalog().head());
                settledAtStep = steps;
            });
        }
    }

    /**
     * A batch is new if it is dated within the clocks' tolerance, so it was prepared in the last 90 s. A recovery collects this group's
     * copies of the log later than that, and those will therefore have the batch.
     */
    private Optional<CertifiedRange> loneOffer() {
        if (steps - settledAtStep <= STEPS_FOR_OTHERS_TO_OFFER) {
            return Optional.empty();
        }
        long toleranceMillis = env.tuning().clockToleranceMillis();
        return isStuck()
                ? offers.unrivalledBetween(0, Long.MAX_VALUE)
                : offers.unrivalledBetween(env.wallMillis() - toleranceMillis, env.wallMillis() + toleranceMillis);
    }

    /**
     * The few nodes that hold a batch refuse proposals which do not name it, and the others cannot catch up with them. If the group needs
     * them, it stands still until the batch is taken, however old that is (P8). If only liars hold it, the honest members go on without.
     */
    private boolean isStuck() {
        return stepsHeldBack > STEPS_UNTIL_STUCK || env.since(pacemaker.stalledAt()) < Timings.SILENCE_MICROS;
    }

    private void noteIfRival(CertifiedRange range) {
        ChainHead head = core.partitions().catalog().head();
        if (!hasNotedARival && Chain.contradict(range.batches(), head.height(), head.hash())) {
            hasNotedARival = true;
            env.effects()
                    .note("A certified batch of the governance log contradicts this node's copy at height "
                            + head.height()
                            + ", so a recovery of group 0 has lost one of the two. If this node's is the lost one, it takes no more decisions."
                            + " Keep its data folder, and see docs/guides/recovery.md.");
        }
    }
}
