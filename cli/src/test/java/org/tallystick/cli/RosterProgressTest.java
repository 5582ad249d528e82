package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

class RosterProgressTest {
    private static final int GROUPS = 3;

    private final Random random = new Random(1);
    private final List<Integer> asked = new ArrayList<>();
    private final Roster roster = withNewKeys(Roster.founding(
            "test",
            IntStream.range(0, 4)
                    .mapToObj(seat ->
                            new Member("m" + seat, SigningKey.generate(random).verifyingKey()))
                    .toList(),
            Stream.generate(() -> new Group(Stream.generate(this::node).limit(4).toList()))
                    .limit(GROUPS)
                    .toList()));

    @Test
    void aChangeIsCompleteOnceEachGroupHasFinishedItThoughSomeNodeIsAlwaysAway() {
        RosterProgress first = withANodeAwayIn(0);
        assertThat(first.isComplete()).isFalse();

        assertThat(askAgain(first, roster, 0).isComplete()).isFalse();
        assertThat(askAgain(first, roster, 1).isComplete()).isTrue();
        assertThat(asked).containsOnly(0);
    }

    @Test
    void whatAGroupHasSaidOfOneChangeDoesNotCountForTheNext() {
        assertThat(askAgain(withANodeAwayIn(0), withNewKeys(roster), 1).isComplete())
                .isFalse();
    }

    private RosterProgress withANodeAwayIn(int away) {
        return new RosterProgress(
                roster,
                IntStream.range(0, GROUPS)
                        .mapToObj(group -> answersOf(group, 1, away))
                        .flatMap(List::stream)
                        .toList());
    }

    private RosterProgress askAgain(RosterProgress before, Roster latest, int away) {
        return before.askAgain(
                group -> {
                    asked.add(group);
                    return CompletableFuture.completedFuture(answersOf(group, latest.epoch(), away));
                },
                () -> latest);
    }

    private static List<MemberStatus> answersOf(int group, long epoch, int away) {
        var counters = Map.of("roster.epoch", epoch, "roster.partitions-awaiting-rekey", 0L);
        var done = new NodeStatus(Standing.CURRENT, 1, 0, 0, 4, 0, 0, 0, 99, List.of(), List.of(), counters, Map.of());
        return IntStream.range(0, 4)
                .mapToObj(seat -> new MemberStatus(group, seat, "m" + seat, group == away && seat == 3 ? null : done))
                .toList();
    }

    private Roster withNewKeys(Roster before) {
        List<SeatChange.Node> nodes = IntStream.range(0, GROUPS)
                .mapToObj(group -> new SeatChange.Node(group, node()))
                .toList();
        int epoch = before.epoch() + 1;
        return before.with(
                new Amendment(new SeatChange(epoch, 0, before.members().getFirst(), true, nodes), epoch, null));
    }

    private NodeEntry node() {
        var address = new Address("localhost", 1);
        return new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address);
    }
}
