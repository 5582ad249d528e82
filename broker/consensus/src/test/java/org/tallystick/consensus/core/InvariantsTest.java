package org.tallystick.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallystick.consensus.BareCore;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;

/** Each bug here makes a transition that the core's own code never would. Member 0 has just proposed and prepared one batch. */
class InvariantsTest {
    private final BareCore bare = new BareCore(1, false);
    private final Core core = bare.core;
    private final Partition partition = core.partitions().all().getFirst();
    private final Slot first;
    /** The next batch, which has been proposed and is neither prepared nor stored. */
    private final Slot second;

    InvariantsTest() {
        var survey = new Heartbeat.Survey(bare.env.boot(), null);
        for (int member = 1; member < 5; member++) {
            core.onHeartbeat(
                    member,
                    new Heartbeat(1, 1, true, false, survey, new Heartbeat.Opinion(0, false, 0, 0, 0), List.of()),
                    0);
        }
        core.ensureViewSigned(partition);
        core.flush();
        core.onFlushed(List.of());
        core.propose(List.of(entry(0)));
        core.onProposal(0, new Proposal(List.of(entry(1))), new BitSet());
        first = partition.slots().getFirst();
        second = partition.slots().getLast();
        bare.sent.clear();
    }

    private Proposal.Entry entry(int index) {
        return new Proposal.Entry(0, bare.governance.get(index), List.of());
    }

    @Test
    void withoutABugThePrepareIsSigned() {
        core.flush();

        assertThat(bare.sent)
                .singleElement()
                .isInstanceOfSatisfying(
                        Envelope.class,
                        envelope -> assertThat(envelope.statements())
                                .last()
                                .isInstanceOfSatisfying(
                                        Statement.Vote.class,
                                        vote -> assertThat(vote.phase()).isEqualTo(Phase.PREPARE)));
    }

    @ParameterizedTest(name = "{index}: {0}")
    @MethodSource("bugs")
    void aNodeThatFindsItsOwnBugSignsNothingMoreEvenIfTheFailureIsSwallowed(String rule, Consumer<InvariantsTest> bug) {
        assertThatIllegalStateException().isThrownBy(() -> bug.accept(this)).withMessageContaining(rule);

        assertThatIllegalStateException().isThrownBy(core::flush).withMessageContaining(rule);
        assertThatIllegalStateException()
                .isThrownBy(() -> core.propose(List.of(entry(1))))
                .withMessageContaining(rule);
        assertThat(bare.sent).isEmpty();
    }

    static List<Arguments> bugs() {
        return List.of(
                bug("views only rise", t -> t.inView(0)),
                bug(
                        "a view has one base",
                        t -> t.partition.startFrom(t.partition.lock().leaf())),
                bug("a view backs one chain", t -> t.partition.back(t.first)),
                bug("prepares one batch for each view and height", t -> t.partition.prepare(t.first, 0)),
                bug("prepares only the end of its chain", t -> t.partition.prepare(t.second, 0)),
                bug("prepares only in its present view", t -> t.inView(7).prepare(t.second, 0)),
                bug("COMMIT follows its own PREPARE and a quorum's", t -> t.commit(t.voted(t.first, Phase.PREPARE, 4))),
                bug(
                        "COMMIT follows its own PREPARE and a quorum's",
                        t -> t.commit(t.voted(t.second, Phase.PREPARE, 5))),
                bug("votes COMMIT only in its present view", t -> {
                    t.inView(7);
                    t.commit(t.voted(t.first, Phase.PREPARE, 5));
                }),
                bug(
                        "attests only what a quorum has committed",
                        t -> t.partition.attest(t.voted(t.first, Phase.COMMIT, 4))),
                bug(
                        "attests only what a quorum has committed",
                        t -> t.partition.attest(t.voted(t.first, Phase.ATTEST, 2))),
                bug(
                        "attests only a batch that it has stored",
                        t -> t.partition.attest(t.voted(t.second, Phase.COMMIT, 5))),
                bug("silent attests nothing", t -> t.forgotten().attest(t.voted(t.first, Phase.COMMIT, 5))),
                bug("silent asks for nothing", t -> t.forgotten().ask(1, true)),
                bug("silent announces no view change", t -> t.forgotten().announce(List.of())),
                bug("the certified log is one chain", t -> t.certify(t.second, t.second)),
                bug("the certified log ends in its certificate", t -> t.certify(t.first, t.second)),
                bug("starts only a view that it has entered since its restart", t -> {
                    t.partition.enter(7, CoreListener.Cause.RECOVERY);
                    t.partition.startAsLeader(t.newView(5, t.partition.lock().leaf()));
                }),
                bug(
                        "covers the locks of a quorum",
                        t -> t.inView(7)
                                .startAsLeader(t.newView(4, t.partition.lock().leaf()))),
                bug("covers the locks of a quorum", t -> t.inView(7).startAsLeader(t.newView(5, t.first.leaf))),
                bug("proposes one batch for each view and height", t -> t.core.propose(List.of(t.entry(0)))),
                bug(
                        "proposes one batch for each view and height",
                        t -> t.core.propose(List.of(t.entry(1), t.entry(1)))),
                bug("proposes one batch for each view and height", t -> {
                    t.core.abandonProposals(t.partition);
                    t.core.propose(List.of(t.entry(1)));
                }));
    }

    private static Arguments bug(String rule, Consumer<InvariantsTest> bug) {
        return Arguments.of(rule, bug);
    }

    private Partition inView(long view) {
        partition.enter(view, CoreListener.Cause.QUORUM_ASKED);
        return partition;
    }

    private Partition forgotten() {
        partition.forget();
        return partition;
    }

    private void commit(Slot slot) {
        partition.commit(slot, _ -> slot.votesSeen(Phase.PREPARE));
    }

    private void certify(Slot batch, Slot certificate) {
        partition.certify(List.of(batch.batch), certificate.leaf, _ -> certificate.votesSeen(Phase.ATTEST), 0);
    }

    /** Counts the votes behind the core's back, so that it does not act on them. */
    private Slot voted(Slot slot, Phase phase, int members) {
        var vote = new Statement.Vote(phase, slot.round.bundle.id(), LeafSet.ALL);
        for (int member = 0; member < members; member++) {
            slot.round
                    .voteCount(phase)
                    .count(new SignedVote(LeafSet.ALL, signed(member, vote).statementProof()));
        }
        return slot;
    }

    /** It starts view 7 from the partition's own lock, and the members report the other. */
    private NewView newView(int members, Leaf reported) {
        var viewChange = new Statement.ViewChange(7, reported, List.of());
        return new NewView(
                7,
                partition.lock().leaf(),
                null,
                IntStream.range(0, members)
                        .mapToObj(member -> signed(member, viewChange))
                        .toList());
    }

    private <S extends Statement> Signed<S> signed(int member, S statement) {
        SigningKey key = SigningKey.generate(new Random(member));
        return new Signed<>(
                statement,
                Envelope.sign(bare.env.seat().roster(), 0, member, key, List.of(statement))
                        .proofOf(0));
    }
}
