package org.tallystick.stories.rig;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.serving.ClientLink;
import org.tallystick.serving.Reply;
import org.tallystick.serving.Session;
import org.tallystick.simulator.world.TraceFormat;

/** An app's connection to one run of one node. Both ends read it on their own threads, and a full one holds the node back. */
final class TimedSocket implements Network.Connection {
    /** What the node queues before it stops, and what the two kernels hold. */
    private static final long WINDOW_BYTES = Limits.MIB;

    /** TCP, TLS and the greeting each take a round trip. */
    private static final int SETUP_TRIPS = 5;

    private final Rig rig;
    private final TimedClient client;
    private final TimedMachine machine;
    private final Network.Receiver receiver;
    private final Pipe down;
    private final @Nullable NodeEnd nodeEnd;
    private boolean isClosed;

    TimedSocket(TimedClient client, TimedMachine machine, Network.Receiver receiver) {
        this.client = client;
        this.machine = machine;
        this.receiver = receiver;
        rig = machine.rig;
        down = new Pipe(rig.world, client.processor, client.thread);
        nodeEnd = machine.node().map(NodeEnd::new).orElse(null);
        if (nodeEnd == null) {
            end(() -> receiver.onRefused("connection refused"));
        } else {
            nodeEnd.node.onConnecting(this);
            nodeEnd.up.stop();
            rig.world.after(
                    SETUP_TRIPS * rig.drawOneWayMicros(), () -> nodeEnd.node.handshakes.add(nodeEnd::shakeHands));
        }
    }

    @Override
    public void send(ToNode message) {
        if (!isClosed && nodeEnd != null) {
            byte[] bytes = message.encode();
            ToNode request = ByteReader.decode(bytes, ToNode::read);
            rig.onSent(request);
            follow(() -> "=> " + machine + " " + TraceFormat.request(request));
            client.processor.charge(Prices.FRAME + (request instanceof ToNode.Publish ? Prices.SIGN : 0));
            client.processor.handOff(
                    () -> nodeEnd.up.send(rig.drawOneWayMicros(), 0, () -> nodeEnd.take(request, bytes.length)));
        }
    }

    @Override
    public void close() {
        if (!isClosed && nodeEnd != null) {
            client.processor.handOff(() -> nodeEnd.up.send(rig.drawOneWayMicros(), 0, nodeEnd::onClosed));
        }
        isClosed = true;
    }

    private void follow(Supplier<String> what) {
        if (client.app.name().equals(rig.watcher.followed())) {
            rig.note(client.app.name(), what.get());
        }
    }

    /** The node's end has closed, and the app is told after what is on its way. */
    void hangUp() {
        end(() -> receiver.onClosed("the connection was closed"));
    }

    private void end(Runnable news) {
        down.send(2 * rig.drawOneWayMicros(), 0, () -> {
            if (!isClosed) {
                close();
                client.give(news);
            }
        });
    }

    private final class NodeEnd implements ClientLink {
        private final TimedNode node;
        private final Pipe up;
        private @Nullable Session session;
        private @Nullable Behaviour lies;
        private long queuedBytes;
        private long lastTakenMicros;
        private long lastWrittenMicros;
        private boolean isPaused;
        private boolean hasWithheld;

        NodeEnd(TimedNode node) {
            this.node = node;
            up = new Pipe(rig.world, node.processor, node.clients);
        }

        void shakeHands() {
            node.processor.charge(Prices.HANDSHAKE);
            node.clients.after(0, () -> {
                session = node.assembly().serving().shard(0).open(client.app, this);
                up.resume();
            });
        }

        void onClosed() {
            if (session != null) {
                session.onClosed();
                session = null;
            }
        }

        private Behaviour lies() {
            if (lies == null) {
                lies = machine.liar.towards(answer -> write(answer, answer.encode().length));
            }
            return lies;
        }

        void take(ToNode request, int bytes) {
            node.processor.charge(rig.prices.toTake(request, bytes, rig.world.nowMicros() - lastTakenMicros));
            lastTakenMicros = request instanceof ToNode.Publish ? rig.world.nowMicros() : lastTakenMicros;
            if (hasWithheld && !machine.liar.isLying()) {
                // The honest node inside knows nothing of the hole that the lies have left, so it starts afresh.
                close("it has stopped lying");
            } else if (session != null) {
                lies().heed(request).forEach(session::onRequest);
                node.chargeForSignatures();
            }
        }

        @Override
        public void send(Reply reply) {
            for (ToClient honest : reply.messages()) {
                List<ToClient> told = lies().tell(honest);
                hasWithheld |= honest instanceof ToClient.Deliver && !told.contains(honest);
                told.forEach(answer ->
                        write(answer, reply.bytes().length / reply.messages().size()));
            }
        }

        private void write(ToClient answer, int bytes) {
            node.processor.charge(rig.prices.toAnswer(answer, bytes, rig.world.nowMicros() - lastWrittenMicros));
            lastWrittenMicros = rig.world.nowMicros();
            queuedBytes += bytes;
            rig.onTransmitted(machine, answer, bytes);
            node.processor.handOff(() -> down.send(machine, 0, bytes, () -> read(answer, bytes)));
        }

        /** On the client's thread. */
        private void read(ToClient answer, int bytes) {
            boolean wasFull = !isWritable();
            queuedBytes -= bytes;
            if (wasFull && isWritable()) {
                rig.world.after(rig.drawOneWayMicros(), () -> node.clients.add(this::onWritable));
            }
            if (!isClosed) {
                follow(() -> "<= " + machine + " " + TraceFormat.answer(answer));
                client.processor.charge(rig.prices.toVerify(bytes));
                client.give(() -> receiver.onMessage(answer));
            }
        }

        private void onWritable() {
            if (session != null) {
                session.onWritable();
            }
        }

        @Override
        public void flush() {}

        @Override
        public boolean isWritable() {
            return queuedBytes < WINDOW_BYTES;
        }

        @Override
        public void setPaused(boolean pauses) {
            if (pauses && !isPaused) {
                up.stop();
            } else if (!pauses && isPaused) {
                up.resume();
            }
            isPaused = pauses;
        }

        @Override
        public void close(String reason) {
            node.clients.after(0, this::onClosed);
            node.processor.handOff(TimedSocket.this::hangUp);
        }
    }
}
