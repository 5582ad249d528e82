package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member joins an exchange that has an added group and an encrypted topic. It starts its nodes only once it has its seat. */
@Timeout(600)
class FifthMemberTest {
    private static final String AS_RAILWAY = " --authority rail.key --roster latest.json";
    private static final String LINES =
            IntStream.range(0, 8).mapToObj(i -> "key" + i + "\tvalue\n").collect(Collectors.joining());

    private final List<TallyProcess> nodes = new ArrayList<>();

    @AfterEach
    void stopTheNodes() {
        nodes.forEach(TallyProcess::close);
    }

    @Test
    void itVotesInEveryGroupAndReadsOnlyWhatItIsGiven(@TempDir Path folder) throws IOException {
        try (var exchange = new SmallExchange(folder)) {
            String owner = exchange.files.roster().memberName(0);
            exchange.signACharter();
            for (int member = 0; member < SmallExchange.MEMBERS; member++) {
                start(exchange, exchange.files.roster().memberName(member), 1, "added-" + member);
            }
            exchange.tally("group add charters/group-1.json --timeout 120").succeeded();
            exchange.as(0, "keys announce").succeeded();
            exchange.tally("topic create secrets --encrypted").succeeded();
            exchange.tally("topic create open --partitions 2 --spread 2 --readers *")
                    .succeeded();
            exchange.start("publish secrets").type("before\n").finish().succeeded();
            exchange.start("publish open").type(LINES).finish().succeeded();
            exchange.makeNodeKeys("rail-0");
            exchange.makeNodeKeys("rail-1");
            exchange.tally("keys authority --out rail.key").succeeded();
            exchange.tally("roster member railway rail-0.pub --authority rail.key --out half.member")
                    .succeeded();
            exchange.tally("roster member railway rail-0.pub rail-1.pub --authority rail.key --out rail.member")
                    .succeeded();

            exchange.as(0, "propose seat half.member").failedSaying("Nothing was proposed", "one node for each group");
            exchange.as(0, "propose seat rail.member --overlap").failedSaying("Nothing was done", "--overlap");
            assertThat(exchange.as(0, "propose seat rail.member").succeeded().out())
                    .contains("Proposal 1", "the quorum\n- 3\n+ 4", "limit retained-bytes");
            exchange.as(1, "proposal approve 1").succeeded();
            exchange.as(2, "proposal approve 1").succeeded();
            exchange.tally("roster enact 1").failedSaying("Nothing was done", "railway must accept its seat");
            exchange.tally("keys authority --out stranger.key").succeeded();
            for (String key : List.of("rail", "stranger")) {
                exchange.tally("roster accept --roster founding.json --authority %1$s.key --out %1$s.accepted"
                                .formatted(key))
                        .succeeded();
            }
            exchange.tally("roster enact 1 --accepted stranger.accepted")
                    .failedSaying("Nothing was done", "another key");
            exchange.nodes.node(3).kill();
            exchange.tally("roster enact 1 --accepted rail.accepted")
                    .failedSaying("Nothing was done", "group 0 would halt");
            exchange.nodes.startAll();
            exchange.nodes.await(3, "a voter", status -> status.abstaining() == 0);
            exchange.tally("roster enact 1 --accepted rail.accepted --timeout 120")
                    .succeeded();

            exchange.start("publish open --timeout 120").type(LINES).finish().succeeded();
            assertThat(exchange.tally("status").err()).contains("4 of 5 members can vote", "no further fault");
            exchange.tally("roster update latest.json").succeeded();
            start(exchange, "railway", 0, "rail-0");
            start(exchange, "railway", 1, "rail-1");
            exchange.tally("roster status --wait 180").succeeded();
            // Every quorum now needs the newcomer.
            exchange.nodes.node(3).kill();
            nodes.get(2).close();
            exchange.start("publish open --timeout 120").type(LINES).finish().succeeded();

            exchange.tally("keys announce" + AS_RAILWAY).succeeded();
            exchange.tally("keys secret" + AS_RAILWAY).succeeded();
            exchange.tally("credential issue clerk --out clerk.profile" + AS_RAILWAY)
                    .succeeded();
            String asClerk = " --from-beginning --profile clerk.profile --max ";
            assertThat(exchange.tally("subscribe open" + asClerk + 24)
                            .succeeded()
                            .lines())
                    .hasSize(24);
            exchange.tally("subscribe secrets" + asClerk + 1).failedSaying("may not read");
            exchange.as(0, "topic readers secrets " + owner + ",railway").succeeded();
            exchange.start("publish secrets").type("after\n").finish().succeeded();
            assertThat(exchange.tally("subscribe secrets" + asClerk + 2)
                            .succeeded()
                            .out())
                    .contains("after");
        }
    }

    private void start(SmallExchange exchange, String member, int group, String keys) throws IOException {
        Files.writeString(exchange.folder.resolve(keys + ".json"), """
                {"roster": "latest.json", "exchange": "%s", "member": "%s", "group": %d, "charters": "charters",
                 "keys": "%4$s.key", "data": "%4$s-data", "httpListen": "off", "heap": "any"}
                """.formatted(
                        exchange.files.roster().exchange(), member, group, keys));
        nodes.add(exchange.startNode(keys + ".json"));
    }
}
