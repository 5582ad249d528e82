package org.tallystick.simulator;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.machine.Spindle;
import org.tallystick.simulator.world.Milestone;

class OverloadTest extends Story {
    private final Topic wide = topicOf("wide", 28);
    private final Spindle disk = new Spindle(1L << 40);
    private final List<PublisherApp> desks = IntStream.range(0, 42)
            .mapToObj(i -> exchange.publisherAt(i % 7, true))
            .toList();
    private int trades;

    private void trade(int seconds) {
        for (int s = 0; s < seconds; s++) {
            long a = exchange.count(Milestone.MESSAGE_ACKNOWLEDGED);
            long w = System.nanoTime();
            for (int i = 0; i < 100; i++) {
                var dice = exchange.stage().dice();
                dice.oneOf(desks).publish(wide, dice.nextInt(28), "trade " + trades++, 2000);
                exchange.runFor(SECOND / 100);
            }
            System.out.println(nowMicros() / SECOND + " acked " + (exchange.count(Milestone.MESSAGE_ACKNOWLEDGED) - a)
                    + " backlog " + (trades - exchange.count(Milestone.MESSAGE_ACKNOWLEDGED)) + " views "
                    + exchange.count(Milestone.VIEW_CHANGE) + " moves "
                    + exchange.count(Milestone.CLIENT_CHANGED_MEMBER) + " resent "
                    + exchange.count(Milestone.SLICE_RESENT) + " wall " + (System.nanoTime() - w) / 1000000);
        }
    }

    @Test
    void slow() {
        exchange.machines().forEach(machine -> machine.drives().putOn(disk));
        trade(2);
        disk.setSpeed(disk.bytesWritten() / 2 * 70 / 100);
        trade(25);
        disk.setSpeed(1L << 40);
        trade(4);
    }
}
