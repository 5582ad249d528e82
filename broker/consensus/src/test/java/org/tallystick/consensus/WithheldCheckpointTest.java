package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;

/**
 * One liar leads the governance log, and never proposes the checkpoint without which a new topic cannot be used. It logs a record of
 * its own now and again, and keeps each from two honest replicas in turn. Those are behind until they have fetched it.
 */
class WithheldCheckpointTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int TOPIC = 1;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host liar = group.hosts.getFirst();
    private final MemoryGroup.App liarsApp = group.newApp(0, "filler");

    @Test
    void aLeaderCannotPutACheckpointOffByLeavingEachReplicaBehindInTurn() {
        liar.sends = message -> message instanceof Heartbeat;
        propose(0, new CreateTopic("topic", 1).encode());
        group.runFor(2 * SECOND);
        assertThat(log()).as("the topic's creation").hasSize(1);

        for (int turn = 1; turn < 60 && log().stream().allMatch(batch -> batch.checkpoint() == null); turn++) {
            propose(turn, new byte[1]);
            group.runFor(2 * SECOND);
        }

        assertThat(log().stream().filter(batch -> batch.checkpoint() != null).map(Batch::height))
                .as("the checkpoints among %d batches after %d s", log().size(), group.now / SECOND)
                .isNotEmpty();
        assertThat(group.now).isLessThan(20 * SECOND);
    }

    /**
     * Each of two liars dates the chain as far ahead as it may, and falls silent when its checkpoint is due. No honest leader proposes
     * one until its clock has caught up. The third in a row would just be in time, but its clock is a few seconds slow.
     */
    @ParameterizedTest
    @ValueSource(longs = {0, 6_000, 25_000})
    void liarsCannotPutACheckpointOffByDatingTheChainAhead(long slowMillis) {
        group.hosts.getLast().clockErrorMillis = -slowMillis;
        for (MemoryGroup.Host host : List.of(liar, group.hosts.get(3))) {
            host.clockErrorMillis = 29_900;
            long[] silentUntil = {0};
            host.sends = message -> {
                if (message instanceof Proposal proposal
                        && proposal.entries().getFirst().batch().checkpoint() != null) {
                    silentUntil[0] = group.now + 2 * SECOND;
                }
                return group.now >= silentUntil[0];
            };
        }

        for (int turn = 0; turn < 200 && log().stream().allMatch(batch -> batch.checkpoint() == null); turn++) {
            byte[] record = turn == 0 ? new CreateTopic("topic", 1).encode() : new byte[1];
            group.hosts.get(1).submit(List.of(liarsApp.slice(LOG, turn, List.of(record))));
            group.runFor(SECOND);
        }

        assertThat(log().stream().filter(batch -> batch.checkpoint() != null).map(Batch::height))
                .as(
                        "the checkpoints among %d batches, in view %s",
                        log().size(), liar.replica.views().get(LOG))
                .isNotEmpty();
    }

    /** KB-13. The asks stand for whatever makes honest replicas give a leader up, such as slices with bad tags. */
    @Test
    void aCheckpointIsMadeThoughNoLeaderLastsThreeSeconds() {
        liar.sends = message -> !(message instanceof Proposal proposal
                && proposal.entries().getFirst().batch().isCheckpoint());
        group.hosts.get(1).submit(List.of(liarsApp.slice(LOG, 0, List.of(new CreateTopic("topic", 1).encode()))));
        group.runFor(SECOND);
        assertThat(log()).hasSize(1);

        for (long view = 1; view < MEMBERS; view++) {
            var ask = new Statement.AskView(LOG, view, true);
            group.hosts.forEach(host -> host.lie(ask));
            group.runFor(2 * SECOND);
            assertThat(witness().replica.views()).containsEntry(LOG, view);
        }

        assertThat(hasCheckpoint(LOG)).isTrue();
    }

    /** Nobody is blamed for a checkpoint until its margin of two minutes is over, so until then it must hold up no planned change. */
    @Test
    void aWipedMemberRejoinsWhileACheckpointIsDueButNotYetOwed() {
        withholdCheckpointsInViews(0, 1);
        group.runFor(35 * SECOND);
        group.runFor(30 * SECOND);
        group.submit(0, 0, 1, List.of(TOPIC), new byte[1]);
        group.runFor(10 * SECOND);
        assertThat(witness().replica.views())
                .as("the first liar has been replaced by the second")
                .containsEntry(TOPIC, 1L);
        assertThat(hasCheckpoint(TOPIC)).isFalse();

        group.wipeAndRestart(0);
        group.runFor(5 * SECOND);

        assertThat(group.hosts.getFirst().replica.status())
                .extracting(ReplicaStatus::standing, ReplicaStatus::abstaining)
                .containsExactly(Standing.CURRENT, 0);
    }

    @Test
    void twoLiarsCannotPassAPartitionBackAndForthToPutItsCheckpointOff() {
        List<MemoryGroup.Host> liars = withholdCheckpointsInViews(0, 1);
        var viewsSeen = new HashSet<Long>();

        while (!hasCheckpoint(TOPIC) && group.now < 600 * SECOND) {
            long view = Objects.requireNonNull(witness().replica.views().get(TOPIC));
            viewsSeen.add(view);
            if (view % MEMBERS == 1) {
                liars.forEach(host -> host.lie(new Statement.AskView(TOPIC, view + MEMBERS - 1, false)));
            }
            group.runFor(2 * SECOND);
        }

        assertThat(viewsSeen).as("the second liar has had its turn").anyMatch(view -> view % MEMBERS == 1);
        assertThat(hasCheckpoint(TOPIC))
                .as("a checkpoint, after the views %s", viewsSeen)
                .isTrue();
    }

    /** Logs one record, whose checkpoint is due a minute later. Returns the leaders of those views, who propose none. */
    private List<MemoryGroup.Host> withholdCheckpointsInViews(long... views) {
        group.createPartitions(1);
        List<MemoryGroup.Host> liars = LongStream.of(views)
                .mapToObj(view -> group.hosts.get(LeaderSchedule.leader(TOPIC, view, MEMBERS)))
                .toList();
        liars.forEach(host -> host.sends = message -> !(message instanceof Proposal proposal
                && proposal.entries().stream()
                        .anyMatch(entry -> entry.batch().partition() == TOPIC
                                && entry.batch().checkpoint() != null)));
        group.submit(0, 0, 0, List.of(TOPIC), new byte[1]);
        return liars;
    }

    private MemoryGroup.Host witness() {
        return group.hosts.getLast();
    }

    private boolean hasCheckpoint(int partition) {
        return log(partition).stream().anyMatch(batch -> batch.checkpoint() != null);
    }

    private void propose(int turn, byte[] record) {
        ChainHead head = log().isEmpty()
                ? ChainHead.genesis(group.roster.exchange(), LOG)
                : log().getLast().head();
        Submission slice = liarsApp.slice(LOG, turn, List.of(record));
        Batch batch = Batch.after(head, 0, 0, group.wallMillis(), head.height(), List.of(slice.slice()));
        var proposal = new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator()))));
        IntStream.range(1, MEMBERS).filter(to -> to % 3 != turn % 3).forEach(to -> liar.deliver(to, proposal));
        liar.sends = _ -> true;
        Stream.of(Phase.values())
                .forEach(phase ->
                        liar.lie(new Statement.Vote(phase, proposal.bundle().id(), LeafSet.ALL)));
        liar.sends = message -> message instanceof Heartbeat;
    }

    private List<Batch> log() {
        return log(LOG);
    }

    private List<Batch> log(int partition) {
        return Objects.requireNonNullElse(witness().log.get(partition), List.<CertifiedRange>of()).stream()
                .flatMap(range -> range.batches().stream())
                .toList();
    }
}
