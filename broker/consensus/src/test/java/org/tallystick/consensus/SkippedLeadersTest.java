package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * Two liars try to pass the governance log back and forth, over the heads of the honest leaders between them. The one that leads
 * asks a single honest replica, the dupe, to renew the view, and then tells it that it is unfit. The dupe's complaint supports every
 * view up to the renewed one, and with the liars' own asks that makes the f + 1 that all the others join. The network is perfect.
 */
class SkippedLeadersTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final List<Integer> LIARS = List.of(0, 3);
    private static final int HOME = 5;
    private static final int DUPE = 6;

    /** When the liars ask for the other liar's next view. */
    enum Moment {
        AS_THE_VIEW_TIMES_OUT,
        /** They also tell the home that they are unfit, so that it sees no need to show its slice to the others. */
        BEFORE_THE_SLICE_IS_SHOWN
    }

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host dupe = group.hosts.get(DUPE);
    private long renewalAskedFor;
    private int unfitForTheDupe = -1;

    @ParameterizedTest
    @EnumSource
    void twoLiarsCannotKeepEveryHonestLeaderFromItsTurn(Moment moment) {
        IntStream.range(0, MEMBERS)
                .forEach(member -> group.hosts.get(member).reaches = (to, message) -> LIARS.contains(member)
                        ? lie(moment, member, to, message)
                        : overhear(moment, member, to, message));
        group.runFor(2 * SECOND);

        group.submit(HOME, 0, 0, List.of(LOG), new CreateTopic("topic", 1).encode());
        while (group.now < 600 * SECOND && dupe.height(LOG) == 0) {
            if (renewalAskedFor == view() + MEMBERS) {
                unfitForTheDupe = leader();
            } else if (LIARS.contains(leader())) {
                unfitForTheDupe = -1;
                tell(leader(), DUPE, new Statement.AskView(LOG, view() + MEMBERS, false));
            }
            group.runFor(SECOND / 20);
        }

        assertThat(renewalAskedFor).as("the renewal that the dupe asked for").isPositive();
        assertThat(dupe.height(LOG)).as("the log's height in view %d", view()).isPositive();
        assertThat(view()).as("the view that got it there").isLessThan(5 * MEMBERS);
    }

    /**
     * With messages a little late, the others can be led past an honest leader and back to the same liar while the dupe sees no
     * change of leader at all. Each such round would take one more renewal from it.
     */
    @Test
    void aReplicaThatHasComplainedAboutASliceRenewsNoViewWhileItWaits() {
        int leader = LIARS.getFirst();
        dupe.reaches = (to, message) -> {
            overhear(Moment.AS_THE_VIEW_TIMES_OUT, DUPE, to, message);
            return message instanceof Heartbeat;
        };
        group.submit(DUPE, 0, 0, List.of(LOG), new CreateTopic("topic", 1).encode());
        group.runFor(5 * SECOND);

        IntStream.range(0, 5).forEach(member -> tell(member, DUPE, new Statement.AskView(LOG, MEMBERS, false)));
        tell(leader, DUPE, new Statement.AskView(LOG, 2 * MEMBERS, false));
        group.runFor(SECOND / 10);

        assertThat(view()).isEqualTo(MEMBERS);
        assertThat(renewalAskedFor).isZero();
    }

    /**
     * A replica that joins one honest complaint and two liars' asks without blame takes the change for a planned one. If its timer
     * ran on through that, the liars could have each honest leader blamed at once for the time that the one before had wasted.
     */
    @Test
    void aNewLeaderGetsAWholeTimeoutForWorkThatAnotherWasBlamedFor() {
        var complaints = new ArrayList<Long>();
        dupe.reaches = (_, message) -> {
            if (message instanceof Envelope envelope
                    && envelope.statements().stream()
                            .anyMatch(said ->
                                    said instanceof Statement.AskView ask && ask.blames() && ask.view() > view())) {
                complaints.add(group.now);
            }
            return message instanceof Heartbeat;
        };
        group.submit(DUPE, 0, 0, List.of(LOG), new CreateTopic("topic", 1).encode());
        group.runFor(SECOND / 10);
        IntStream.range(0, 5).forEach(member -> tell(member, DUPE, new Statement.AskView(LOG, 3, true)));
        group.runFor(9 * SECOND / 10);

        tell(HOME, DUPE, new Statement.AskView(LOG, 4, true));
        LIARS.forEach(liar -> tell(liar, DUPE, new Statement.AskView(LOG, 4, false)));
        group.runFor(SECOND / 100);
        tell(1, DUPE, new Statement.AskView(LOG, 4, false));
        group.runUntil(() -> view() == 4);
        long enteredAt = group.now;
        complaints.clear();
        group.runUntil(() -> !complaints.isEmpty());

        assertThat(complaints.getFirst() - enteredAt)
                .as("the time that the honest leader got")
                .isGreaterThan(9 * SECOND / 10);
    }

    /** A liar keeps in touch and starts its views, and does nothing else that it should. */
    private boolean lie(Moment moment, int liar, int to, PeerMessage message) {
        if (message instanceof Heartbeat beat) {
            boolean isUnfit = (to == DUPE && liar == unfitForTheDupe)
                    || (to == HOME && moment == Moment.BEFORE_THE_SLICE_IS_SHOWN);
            var told = new Heartbeat(
                    beat.boot(),
                    beat.number(),
                    !isUnfit,
                    beat.wantsSurvey(),
                    beat.survey(),
                    beat.opinion(),
                    beat.heights());
            group.hosts.get(liar).deliver(to, told);
        }
        return message instanceof NewViews;
    }

    private boolean overhear(Moment moment, int member, int to, PeerMessage message) {
        if (to == LIARS.getFirst() && message instanceof Envelope envelope) {
            for (Statement statement : envelope.statements()) {
                if (statement instanceof Statement.AskView ask) {
                    onAsk(moment, member, ask);
                }
            }
        }
        return true;
    }

    private void onAsk(Moment moment, int member, Statement.AskView ask) {
        boolean isTheMoment = switch (moment) {
            case AS_THE_VIEW_TIMES_OUT -> member != DUPE && ask.view() == view() + 1;
            case BEFORE_THE_SLICE_IS_SHOWN -> member == DUPE && ask.view() > view() + MEMBERS;
        };
        if (member == DUPE && !ask.blames()) {
            renewalAskedFor = ask.view();
        } else if (isTheMoment && LIARS.contains(leader())) {
            var further = new Statement.AskView(LOG, nextViewOfTheOtherLiar(), true);
            LIARS.forEach(liar -> group.hosts.get(liar).peers().forEach(to -> tell(liar, to, further)));
        }
    }

    private void tell(int liar, int to, Statement statement) {
        group.hosts
                .get(liar)
                .deliver(to, Envelope.sign(group.roster, 0, liar, group.signingKeyOf(liar), List.of(statement)));
    }

    private long view() {
        return dupe.replica.views().getOrDefault(LOG, 0L);
    }

    private int leader() {
        return LeaderSchedule.leader(LOG, view(), MEMBERS);
    }

    private long nextViewOfTheOtherLiar() {
        return LongStream.iterate(view() + 1, view -> view + 1)
                .filter(view -> LIARS.contains(LeaderSchedule.leader(LOG, view, MEMBERS)))
                .findFirst()
                .orElseThrow();
    }
}
