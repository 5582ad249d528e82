package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.health.Lag;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;

/**
 * Two liars try to keep a slice or a checkpoint out for ever, by keeping three honest replicas a little behind at every moment. The leader logs its
 * own records. Both liars claim to be far ahead, and decide who gets each certificate when. The network is perfect.
 */
class LeftBehindTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int PARTITION = 7;
    private static final List<Integer> LIARS = List.of(0, 3);
    private static final int FIRST = 1;
    private static final int SECOND_IN_LINE = 2;
    private static final List<Integer> VOTERS = List.of(FIRST, SECOND_IN_LINE, 4);
    private static final List<Integer> ONLOOKERS = List.of(5, 6);
    private static final List<Integer> LEFT_BEHIND = List.of(4, 5, 6);

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host leader = group.hosts.getFirst();
    private final MemoryGroup.Host first = group.hosts.get(FIRST);
    private final MemoryGroup.App liarsApp = group.newApp(0, "filler");
    private ChainHead tip = ChainHead.genesis(group.roster.exchange(), PARTITION);

    @Test
    void liarsCannotKeepASliceOut() throws ReflectiveOperationException {
        begin(Retention.DEFAULT);
        lieUntil(_ -> false, SECOND);
        group.submit(FIRST, 0, 0, List.of(PARTITION), new byte[1]);

        Predicate<Batch> holdsIt = batch -> batch.slices().stream()
                .anyMatch(slice -> slice.header().publisher().equals(group.publisher(0)));
        lieUntil(holdsIt, 10 * SECOND);

        assertLogged(holdsIt);
    }

    @Test
    void liarsCannotPutACheckpointOff() throws ReflectiveOperationException {
        begin(new Retention(16_000, Retention.UNLIMITED));

        lieUntil(batch -> batch.checkpoint() != null, 30 * SECOND);

        assertLogged(batch -> batch.checkpoint() != null);
    }

    private void begin(Retention retention) {
        group.submit(
                0,
                0,
                0,
                List.of(Catalog.GOVERNANCE_PARTITION),
                new CreateTopic("topic", PARTITION, retention).encode());
        group.runFor(SECOND);
        group.hosts.forEach(host -> host.reaches = (to, message) -> {
            // A real node answers with all that it has, and these with one batch.
            if (message instanceof HistoryReply) {
                feed(to, host.height(PARTITION));
            }
            return true;
        });
        LIARS.forEach(liar -> group.hosts.get(liar).reaches = (to, message) -> claimToBeAhead(liar, to, message));
    }

    /** Each replica that is left behind gets all but the last batch of the highest claim that counts there. */
    private void lieUntil(Predicate<Batch> isLogged, long atMostMicros) throws ReflectiveOperationException {
        long end = group.now + atMostMicros;
        for (int step = 0; group.now < end && batches().noneMatch(isLogged); step++) {
            if (step % 5 == 0) {
                feed(SECOND_IN_LINE, first.height(PARTITION));
                proposeOwnRecord();
            }
            for (int member : LEFT_BEHIND) {
                feed(member, highestClaimPastItsGrace(member) - 1);
            }
            group.runFor(SECOND / 100);
        }
    }

    private void assertLogged(Predicate<Batch> wanted) {
        assertThat(first.height(PARTITION)).as("the liars' own batches").isGreaterThan(20);
        assertThat(batches().anyMatch(wanted))
                .as("logged, in view %d at height %d", first.replica.views().get(PARTITION), first.height(PARTITION))
                .isTrue();
    }

    private boolean claimToBeAhead(int liar, int to, PeerMessage message) {
        if (message instanceof Heartbeat beat) {
            var told = new Heartbeat(
                    beat.boot(),
                    beat.number(),
                    true,
                    beat.wantsSurvey(),
                    beat.survey(),
                    beat.opinion(),
                    beat.survey() == null ? List.of(new Height(PARTITION, 1_000_000)) : beat.heights());
            group.hosts.get(liar).deliver(to, told);
        }
        return false;
    }

    /** The onlookers get the batch for another view, so that they attest nothing, and are in no hurry to fetch it. */
    private void proposeOwnRecord() {
        Submission slice = liarsApp.slice(PARTITION, tip.height(), List.of(new byte[1]));
        Batch batch = Batch.after(tip, 0, 0, group.wallMillis(), 2, List.of(slice.slice()));
        tip = batch.head();
        var proposal = new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator()))));
        var decoy = new Proposal(List.of(new Proposal.Entry(MEMBERS, batch, List.of())));
        VOTERS.forEach(to -> leader.deliver(to, proposal));
        ONLOOKERS.forEach(to -> leader.deliver(to, decoy));
        for (int liar : LIARS) {
            for (Phase phase : Phase.values()) {
                var vote = new Statement.Vote(phase, proposal.bundle().id(), LeafSet.ALL);
                Envelope signed = Envelope.sign(group.roster, 0, liar, group.signingKeyOf(liar), List.of(vote));
                (phase == Phase.ATTEST ? List.of(FIRST) : VOTERS)
                        .forEach(to -> group.hosts.get(liar).deliver(to, signed));
            }
        }
    }

    private void feed(int member, long upToHeight) {
        long from = group.hosts.get(member).height(PARTITION);
        ranges().filter(range -> range.last().height() > from && range.last().height() <= upToHeight)
                .forEach(range ->
                        leader.deliver(member, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(range))));
    }

    /** Real liars would work this out from the heartbeats, which they get too. */
    private long highestClaimPastItsGrace(int member) throws ReflectiveOperationException {
        Field field = Replica.class.getDeclaredField("peers");
        field.setAccessible(true);
        long highest = 0;
        for (Peer peer : ((Peers) field.get(group.hosts.get(member).replica)).others()) {
            Peer.Claim claim = peer.claims.get(PARTITION);
            if (claim != null && !LIARS.contains(peer.member) && group.now - claim.since() >= Lag.GRACE_MICROS) {
                highest = Math.max(highest, claim.height());
            }
        }
        return highest;
    }

    private Stream<Batch> batches() {
        return ranges().flatMap(range -> range.batches().stream());
    }

    private Stream<CertifiedRange> ranges() {
        return Objects.requireNonNullElse(first.log.get(PARTITION), List.<CertifiedRange>of()).stream();
    }
}
