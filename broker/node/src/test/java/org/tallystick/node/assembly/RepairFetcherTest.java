package org.tallystick.node.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.node.local.Founding;
import org.tallystick.storage.history.HistoryRepair;

class RepairFetcherTest implements PeerSender, RepairFetcher.Damaged {
    private final List<Height> damage = new ArrayList<>();
    private final List<Integer> asked = new ArrayList<>();
    private final Set<Height> askedFor = new HashSet<>();
    private final RepairFetcher repairFetcher;

    RepairFetcherTest(@TempDir Path folder) {
        repairFetcher =
                new RepairFetcher(new Seat(Founding.onLoopback(folder, 4).roster(), 0, 2), this, this);
    }

    @Test
    void itAsksNobodyWhileNothingIsDamagedAndTakesNoReplyThatItDidNotAskFor() {
        repairFetcher.step(0);

        assertThat(asked).isEmpty();
        assertThat(repairFetcher.takesReply(1)).isFalse();
    }

    @Test
    void aSilentPeerCostsOneStepAndIsAskedAgainMuchLater() {
        damage.add(new Height(1, 5));
        for (int step = 0; step < 6; step++) {
            repairFetcher.step(step);
            repairFetcher.takesReply(0);
        }
        assertThat(asked).containsExactly(1, 3, 0, 0, 0, 0);

        repairFetcher.step(TimeUnit.MINUTES.toNanos(1));
        assertThat(asked).endsWith(1);
        assertThat(repairFetcher.takesReply(1)).isTrue();
        assertThat(repairFetcher.takesReply(1)).isFalse();
    }

    @Test
    void placesThatStayDamagedDoNotKeepTheRestFromBeingAskedFor() {
        IntStream.range(0, 2 * HistoryQuery.MAX_PARTITIONS).forEach(partition -> damage.add(new Height(partition, 0)));
        for (int step = 0; step < 50; step++) {
            repairFetcher.step(step);
            repairFetcher.takesReply(asked.getLast());
        }
        assertThat(askedFor).hasSameElementsAs(damage);
    }

    @Test
    void whileRepairsHelpEveryPeerIsAskedForPlacesOfItsOwn() {
        IntStream.range(0, 8).forEach(partition -> damage.add(new Height(partition, 0)));

        repairFetcher.goOn(0);
        assertThat(asked).containsExactly(1, 3, 0);
        assertThat(askedFor).hasSameElementsAs(damage);

        askedFor.clear();
        repairFetcher.takesReply(3);
        repairFetcher.apply(List.of(Map.entry(3, new HistoryReply(HistoryQuery.Purpose.REPAIR, 2, List.of()))));
        repairFetcher.goOn(1);
        assertThat(asked).containsExactly(1, 3, 0, 3);
        assertThat(askedFor).as("those that the others have not been asked for").hasSize(3);
    }

    @Override
    public List<Height> places() {
        return damage;
    }

    @Override
    public boolean repair(List<HistoryRepair.Copy> copies) {
        throw new AssertionError("no reply was applied");
    }

    @Override
    public void send(int member, PeerMessage message) {
        var query = (HistoryQuery) ByteReader.decode(message.encode(), PeerMessage::read);
        assertThat(query.purpose()).isEqualTo(HistoryQuery.Purpose.REPAIR);
        asked.add(member);
        askedFor.addAll(query.after());
    }

    @Override
    public void broadcast(PeerMessage message) {
        throw new AssertionError("a repair asks one peer at a time");
    }
}
