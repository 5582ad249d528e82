package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.monitor.ReplicaLoad;

/** What the commands make of the answers of 980 nodes. */
class ManyNodesTest {
    private static final int MEMBERS = 7;
    private static final int GROUPS = 140;
    private static final Roster ROSTER = roster();

    private static Roster roster() {
        var random = new Random(1);
        var address = new Address("localhost", 1);
        return Roster.founding(
                "test",
                IntStream.range(0, MEMBERS)
                        .mapToObj(i -> new Member(
                                "member-" + i, SigningKey.generate(random).verifyingKey()))
                        .toList(),
                Stream.generate(() -> new Group(Stream.generate(() -> new NodeEntry(
                                        PrivateKeys.generate(random).publicKeys(), address, address))
                                .limit(MEMBERS)
                                .toList()))
                        .limit(GROUPS)
                        .toList());
    }

    /** @param countersOf by group and member. A node without any does not answer */
    private static List<MemberStatus> nodes(BiFunction<Integer, Integer, Map<String, Long>> countersOf) {
        var nodes = new ArrayList<MemberStatus>();
        for (int group = 0; group < GROUPS; group++) {
            for (int member = 0; member < MEMBERS; member++) {
                Map<String, Long> counters = countersOf.apply(group, member);
                var status = new NodeStatus(
                        Standing.CURRENT,
                        40 + group,
                        0,
                        0,
                        MEMBERS,
                        0,
                        0,
                        0,
                        0,
                        Collections.nCopies(MEMBERS, true),
                        List.of(),
                        counters,
                        Map.of());
                nodes.add(
                        new MemberStatus(group, member, ROSTER.memberName(member), counters.isEmpty() ? null : status));
            }
        }
        return nodes;
    }

    private static Map<String, Long> rate(long messages) {
        return Map.of("messages.recent-rate", messages);
    }

    @Test
    void partitionsAvoidBusyFullAndHaltedGroupsWhateverTwoLiarsSay() {
        var loads = new GroupLoads(
                ROSTER,
                nodes((group, member) -> switch (group) {
                    case 0 -> rate(member < 2 ? 0 : 5000);
                    case 1 -> Map.of("shares.disk.used-bytes.3", 1L << 40);
                    case 2 -> member < 3 ? Map.of() : rate(0);
                    case 3 -> rate(member < 2 ? Long.MAX_VALUE : 0);
                    default -> rate(0);
                }),
                List.of());

        assertThat(loads.isTelling()).isTrue();
        assertThat(loads.least(2)).containsExactly(3, 4);
        assertThat(new GroupLoads(ROSTER, nodes((_, _) -> rate(3)), List.of()).isTelling())
                .isFalse();
    }

    @Test
    void partitionsCountBeforeTheirGroupHasHeardOfThem() {
        var justPlaced = new Placement("orders", 0, 1, 200, List.of(0, 2));

        var loads = new GroupLoads(ROSTER, nodes((_, _) -> rate(0)), List.of(justPlaced));

        assertThat(loads.least(2)).containsExactly(1, 3);
    }

    @Test
    void twoLiarsCanNeitherMakeAGroupSeemNearlyFullNorHideThatItIs() {
        var exchange = new ExchangeStatus(
                ROSTER,
                nodes((group, member) -> Map.of(ReplicaLoad.PERCENT, (group == 0) == (member < 2) ? 70L : 10L)));

        assertThat(GroupLoads.replicaPercent(exchange.healthOf(0), 2)).isEqualTo(10);
        assertThat(GroupLoads.replicaPercent(exchange.healthOf(1), 2)).isEqualTo(70);
    }

    @Test
    void theSummaryFitsAScreenAndBeginsWithTheGroupThatHasLeastToSpare() {
        var exchange = new ExchangeStatus(ROSTER, nodes((group, member) -> {
            boolean isDown = (member == 2 && group >= 10) || (member == 5 && group == 77);
            return isDown ? Map.of() : Map.of("peers.messages-rejected.1", member == 6 ? 1L : 0L);
        }));

        List<String> lines = summaryOf(exchange);

        assertThat(lines).hasSizeLessThan(55);
        assertThat(lines.get(2)).as("accused by one").matches("member-1 +140 +140 +0 .*");
        assertThat(lines.get(3)).matches("member-2 +140 +10 +130 .* 10-139");
        assertThat(lines.subList(10, 12)).allMatch(line -> line.matches("member-[25] +77 .*"));
        assertThat(lines.getLast()).contains("20 of the 131");
    }

    @ParameterizedTest
    @ValueSource(strings = {"clock.millis", "disk.refusing"})
    void aNodeWithAWrongClockOrAFullDiskIsNotShownAsVoting(String counter) {
        var exchange = new ExchangeStatus(
                ROSTER, nodes((group, member) -> group == 3 && member == 2 ? Map.of(counter, 120_000L) : rate(0)));

        assertThat(summaryOf(exchange)).anyMatch(line -> line.matches("member-2 +3 .* NO .*"));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 0"})
    void aClockIsBlamedOnlyIfMostMembersAgree(int wrong, int blamed) {
        var exchange = new ExchangeStatus(
                ROSTER,
                nodes((group, member) -> group > 0
                        ? rate(0)
                        : member == 6 ? Map.of() : Map.of("clock.millis", member < wrong ? 120_000L : 0L)));

        assertThat(summaryOf(exchange))
                .filteredOn(line -> line.contains("its clock"))
                .hasSize(blamed);
    }

    private static List<String> summaryOf(ExchangeStatus exchange) {
        var printed = new ByteArrayOutputStream();
        PrintStream out = System.out;
        try {
            System.setOut(new PrintStream(printed, true, StandardCharsets.UTF_8));
            new StatusTables(exchange).printSummary();
        } finally {
            System.setOut(out);
        }

        return printed.toString(StandardCharsets.UTF_8).lines().toList();
    }
}
