package org.tallystick.ledger.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.FormatLevel;

class SeatHistoryTest {
    private final Random random = new Random(1);
    private final Roster founding = Roster.founding(
            "test",
            IntStream.range(0, 4)
                    .mapToObj(i -> new Member(
                            "member-" + i, SigningKey.generate(random).verifyingKey()))
                    .toList(),
            List.of(new Group(Stream.generate(this::newNode).limit(4).toList())));

    private NodeEntry newNode() {
        var address = new Address("localhost", 1);
        return new NodeEntry(PrivateKeys.generate(random).publicKeys(), address, address);
    }

    private static Roster with(Roster roster, int member, NodeEntry node, int level) {
        var change = new SeatChange(
                roster.epoch() + 1, member, roster.members().get(member), true, List.of(new SeatChange.Node(0, node)));
        return roster.with(new Amendment(
                change, roster.epoch() + 1, level == FormatLevel.FIRST, level >= FormatLevel.THIRD, false, null));
    }

    @Test
    void aKeyOfLevelOneKeepsItsRangeOfCountersAndLaterOnesTakeOnlyTheNodesNext() {
        Roster roster = founding;
        for (int epoch = 1; epoch <= 1200; epoch++) {
            roster = with(roster, epoch % 4, newNode(), epoch <= 8 ? FormatLevel.FIRST : FormatLevel.SECOND);
        }
        Roster moved = with(roster, 3, roster.group(0).node(3), FormatLevel.SECOND);

        assertThat(moved.keyPeriods(0, 3))
                .extracting(KeyPeriod::number)
                .startsWith(305, 304)
                .endsWith(9, 8, 7, 3, 0);
        assertThat(moved.keyEpoch(0, 3)).isEqualTo(1199);
        assertThat(moved.asOf(1200).seatHistory())
                .isEqualTo(roster.seatHistory())
                .isNotEqualTo(moved.seatHistory());
    }

    /** A recovery can lose a change, so one process may hold two histories with the same beginning. */
    @Test
    void aKeyIsUsedUpInItsOwnHistoryAndInNoOther() {
        NodeEntry node = newNode();
        Roster lost = with(with(founding, 0, node, FormatLevel.SECOND), 0, newNode(), FormatLevel.SECOND);
        Roster kept = with(founding, 1, newNode(), FormatLevel.SECOND);

        assertThat(with(kept, 0, node, FormatLevel.SECOND).group(0).node(0)).isEqualTo(node);
        assertThatThrownBy(() -> with(lost, 2, node, FormatLevel.SECOND)).hasMessageContaining("not new");
        assertThatThrownBy(() -> with(lost, 0, founding.group(0).node(0), FormatLevel.SECOND))
                .hasMessageContaining("not new");
    }
}
