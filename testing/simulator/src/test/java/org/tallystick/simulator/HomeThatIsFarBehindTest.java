package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.app.SubscriberApp;

/**
 * A node that falls behind while it is in touch goes on calling itself current, or liars could keep every node from it (P8). No
 * client may depend on that word, since a liar could say the same.
 */
class HomeThatIsFarBehindTest extends SevenMemberStory {
    @Test
    void itsClientsPublishAndReadAllTheSame() {
        exchange.network()
                .block((_, to, message) -> to.member() == INSURER
                        && (message instanceof Proposal
                                || message instanceof HistoryReply
                                || message instanceof LockChain));
        publishAndWait("first");
        exchange.runFor(10 * SECOND);
        assertThat(member(INSURER).is(Standing.CURRENT)).isTrue();

        SubscriberApp reader = exchange.subscriberAt(INSURER, releases);
        PublisherApp writer = exchange.publisherAt(INSURER, true);
        Publication second = writer.publish(releases, 0, "second", 10);
        exchange.runFor(5 * SECOND);
        var next = new ArrayList<Long>();
        writer.askForSequence(releases, 0, next::add);
        exchange.runFor(SECOND);

        assertThat(member(INSURER).height(RELEASES)).isZero();
        assertThat(second.isAcknowledged()).isTrue();
        assertThat(reader.texts()).containsExactly("first", "second");
        assertThat(next).containsExactly(1L);
    }
}
