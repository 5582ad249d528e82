package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;

/** When publishers renew the proof of their topic, which each receipt carries. */
class ProofRenewalTest extends SevenMemberStory {
    private static final int PUBLISHERS = 20;

    private final RandomRosterChanges members = new RandomRosterChanges(exchange, true);
    private final List<PublisherApp> publishers = IntStream.range(0, PUBLISHERS)
            .mapToObj(_ -> exchange.publisherAt(CUSTOMS, true))
            .toList();
    private int published;

    @Test
    void afterOneChangeOfKeysTheyTakeAMinuteAndDoNotComeInACrowd() {
        receiptsProvenIn(0);
        rotate(SOUTH_PORT);
        receiptsProvenIn(1);

        exchange.runFor(5 * SECOND);
        assertThat(receiptsProvenIn(1)).isLessThan(PUBLISHERS / 2);
        exchange.runFor(60 * SECOND);
        assertThat(receiptsProvenIn(1)).isEqualTo(PUBLISHERS);
    }

    @Test
    void afterTwoTheyDoSoAtOnceBecauseAThirdCouldLeaveReceiptsInconclusive() {
        receiptsProvenIn(0);
        rotate(SOUTH_PORT);
        rotate(EAST_BANK);
        assertThat(receiptsProvenIn(2)).isZero();

        exchange.runFor(5 * SECOND);
        assertThat(receiptsProvenIn(2)).isEqualTo(PUBLISHERS);
    }

    private void rotate(int seat) {
        members.change(seat, false, _ -> {});
        exchange.runUntil(members::isDoneEverywhere);
    }

    /** Each publisher sends a message. Counts the receipts whose topic is proven in this epoch. */
    private long receiptsProvenIn(int epoch) {
        List<Publication> sent = publishers.stream()
                .map(publisher -> publisher.publish(releases, 0, "release " + published++, 10))
                .toList();
        exchange.runUntil(() -> sent.stream().allMatch(Publication::isAcknowledged));
        return sent.stream()
                .filter(each -> each.receipt().provenance().proof().epoch() == epoch)
                .count();
    }
}
