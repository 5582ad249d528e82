package org.tallystick.simulator.app;

import java.util.function.Consumer;
import org.tallystick.client.engine.route.Network;
import org.tallystick.ledger.wire.ToClient;

/** For an app without an engine, which does nothing about a connection that fails. */
record AnswerTap(Consumer<ToClient> answers) implements Network.Receiver {
    @Override
    public void onMessage(ToClient message) {
        answers.accept(message);
    }

    @Override
    public void onMalformed(String problem) {}

    @Override
    public void onClosed(String reason) {}

    @Override
    public void onRefused(String reason) {}
}
