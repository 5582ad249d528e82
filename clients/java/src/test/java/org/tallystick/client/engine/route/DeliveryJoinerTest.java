package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.SECOND_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

class DeliveryJoinerTest implements Network.Receiver {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
    private final DeliveryJoiner joiner = new DeliveryJoiner(scheduler, this);
    private final List<String> passed = new ArrayList<>();

    @Test
    void aSubscriberThatIsBehindChecksOnlyTheLastCertificateOfWhatHasQueued() {
        ScriptedExchange.App app = exchange.app();
        app.subscriber().seek(FIRST, Start.beginning());
        exchange.write(FIRST_ID, "first");
        exchange.runUntil(() -> app.messages.size() == 1);
        // Any of these certificates would convict the member, if it were looked at.
        exchange.home().says = message -> message instanceof ToClient.Deliver deliver
                        && deliver.range().last().height() < 10
                ? new ToClient.Deliver(new CertifiedRange(
                        deliver.range().batches(), range(FIRST_ID, 1).certificate()))
                : message;
        for (int i = 2; i <= 10; i++) {
            exchange.write(FIRST_ID, "queued");
        }
        exchange.runUntil(() -> app.messages.size() == 10);

        assertThat(app.messages).allMatch(message -> message.sourceMember() == ScriptedExchange.HOME);
        assertThat(app.changes).isEmpty();
    }

    @Test
    void noBatchOvertakesAnotherPartitionsSoNoneSpendsItsCredit() {
        deliver(FIRST_ID, 1);
        deliver(SECOND_ID, 1);
        deliver(FIRST_ID, 2);
        scheduler.run();

        assertThat(passed).containsExactly("2: 1-1", "1: 1-2");
    }

    @Test
    void nothingIsJoinedAcrossAGapOrAnotherMessageOrLostToAClose() {
        deliver(FIRST_ID, 1);
        deliver(FIRST_ID, 3);
        joiner.onMessage(new ToClient.Subscribed(7));
        deliver(FIRST_ID, 4);
        joiner.onClosed("closed");

        assertThat(passed).containsExactly("1: 1-1", "1: 3-3", "Subscribed", "1: 4-4", "closed");
    }

    @Test
    void aJoinedRangeIsNoLongerThanAnyOther() {
        for (int height = 1; height <= Limits.MAX_RANGE_BATCHES + 2; height++) {
            deliver(FIRST_ID, height);
        }
        scheduler.run();

        assertThat(passed).containsExactly("1: 1-256", "1: 257-258");
    }

    private void deliver(int partition, int height) {
        joiner.onMessage(new ToClient.Deliver(range(partition, height)));
    }

    private CertifiedRange range(int partition, int height) {
        while (exchange.log.of(partition).size() < height) {
            exchange.write(partition, "text");
        }
        return exchange.log.of(partition).get(height - 1);
    }

    @Override
    public void onMessage(ToClient message) {
        passed.add(
                message instanceof ToClient.Deliver deliver
                        ? deliver.range().partition() + ": "
                                + deliver.range().first().height() + "-"
                                + deliver.range().last().height()
                        : message.getClass().getSimpleName());
    }

    @Override
    public void onMalformed(String problem) {
        passed.add(problem);
    }

    @Override
    public void onClosed(String reason) {
        passed.add(reason);
    }
}
