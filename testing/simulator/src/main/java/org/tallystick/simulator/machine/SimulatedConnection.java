package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network.Connection;
import org.tallystick.client.engine.route.Network.Receiver;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.LatestRoster;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.serving.ClientLink;
import org.tallystick.serving.Reply;
import org.tallystick.serving.Session;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/** An app's connection to one run of one node. It carries bytes in order, stalls, or breaks. */
public final class SimulatedConnection implements Connection {
    /** So small that a short stall makes the node hold back its deliveries. */
    private static final int WINDOW_BYTES = 16 * Limits.KIB;

    private final GroupContext context;
    private final World world;
    private final AppId app;
    private final String name;
    private final SimulatedMachine machine;
    private final LatestRoster rosters;
    private final Receiver receiver;
    private final @Nullable SimulatedNode node;
    private @Nullable Session session;
    private Behaviour machinesBehaviour = Behaviour.HONEST;
    private Behaviour behaviour = Behaviour.HONEST;
    private long upMicros;
    private long downMicros;
    private int bytesInFlight;
    private boolean isClosed;

    /** For an app that verifies nothing. */
    public SimulatedConnection(GroupContext context, AppId app, int member, Receiver receiver) {
        this(context, app, new LatestRoster(context.founders().roster()), member, receiver);
    }

    public SimulatedConnection(GroupContext context, AppId app, LatestRoster rosters, int member, Receiver receiver) {
        this.rosters = rosters;
        this.context = context;
        this.world = context.world();
        this.app = app;
        this.name = app.name();
        this.receiver = receiver;
        machine = context.dice()
                .oneOf(context.network().machines().stream()
                        .filter(candidate -> candidate.member() == member)
                        .toList());
        SimulatedNode running = machine.process();
        node = running == null || machine.isHiddenFromApps() || !running.hasSeat(app.member()) ? null : running;
        if (node == null) {
            down(this::refuse);
        } else {
            up(() -> session = node.accept(app, this, new NodeEnd()));
        }
    }

    @Override
    public void send(ToNode message) {
        if (isClosed) {
            return;
        }
        byte[] bytes = message.encode();
        world.witness(bytes);
        Invariant.HONEST_MEMBERS_ARE_BELIEVED.require(
                bytes.length <= ToNode.MAX_FRAME_BYTES, () -> name + " sent a frame that no node takes");
        machine.costs().onRequest(bytes.length);
        ToNode request = ByteReader.decode(bytes, ToNode::read);
        world.trace(name, () -> "=> " + machine + " " + TraceFormat.request(request));
        if (request instanceof ToNode.Publish publish) {
            // A slice in another app's name is a forgery, and must not count as sent by that app.
            publish.submissions().stream()
                    .filter(submission -> submission.header().publisher().app().equals(app))
                    .filter(submission -> !context.messageRecord().add(submission))
                    .forEach(_ -> world.coverage().count(Milestone.SLICE_RESENT));
        }
        if (node != null && !node.isAlive() && machine.isRunning()) {
            down(() -> breakWith("connection reset"));
        }
        Roster known = rosters.get();
        up(() -> {
            Objects.requireNonNull(node).learnOfChanges(known);
            if (session != null) {
                behaviour().heed(request).forEach(session::onRequest);
            }
        });
    }

    /** A machine may turn liar while the connection is open. */
    private Behaviour behaviour() {
        if (!machine.behaviour().equals(machinesBehaviour)) {
            machinesBehaviour = machine.behaviour();
            behaviour = machinesBehaviour.towards(answer -> carry(List.of(answer), 0));
        }
        return behaviour;
    }

    private void carry(List<ToClient> told, int size) {
        told.forEach(answer -> world.trace(machine, () -> "=> " + name + " " + TraceFormat.answer(answer)));

        bytesInFlight += size;
        PresentedIdentity identity = Objects.requireNonNull(node).identity();
        down(() -> {
            rosters.learn(Keyring.amend(rosters.get(), identity.roster()));
            if (identity.isRetiredIn(rosters.get())) {
                breakWith("its key is retired");
            }
            told.stream().takeWhile(_ -> !isClosed).forEach(receiver::onMessage);
            boolean wasFull = !hasRoom();
            bytesInFlight -= size;
            if (wasFull && hasRoom()) {
                up(() -> Objects.requireNonNull(session).onWritable());
            }
        });
    }

    private boolean hasRoom() {
        return bytesInFlight < WINDOW_BYTES;
    }

    @Override
    public void close() {
        isClosed = true;
        up(() -> {
            if (session != null) {
                session.onClosed();
            }
        });
    }

    public int group() {
        return machine.group();
    }

    public boolean isClosed() {
        return isClosed;
    }

    private void refuse() {
        if (!isClosed) {
            close();
            receiver.onRefused("connection refused");
        }
    }

    public void breakWith(String reason) {
        if (!isClosed) {
            close();
            receiver.onClosed(reason);
        }
    }

    /** Nothing more arrives for this long, in either direction. */
    public void stall(long micros) {
        upMicros = Math.max(upMicros, world.nowMicros() + micros);
        downMicros = Math.max(downMicros, world.nowMicros() + micros);
    }

    /** The node's end has closed, and the app is told after what is on its way. */
    void hangUp(String reason) {
        down(() -> breakWith(reason));
    }

    private void up(Runnable arrival) {
        upMicros = Math.max(upMicros, world.nowMicros() + context.network().drawLatencyMicros());
        if (node != null) {
            node.after(upMicros - world.nowMicros(), arrival);
        }
    }

    private void down(Runnable arrival) {
        downMicros = Math.max(downMicros, world.nowMicros() + context.network().drawLatencyMicros());
        world.after(downMicros - world.nowMicros(), arrival);
    }

    private final class NodeEnd implements ClientLink {
        private Standing standing = Standing.CATCHING_UP;

        @Override
        public void send(Reply reply) {
            Invariant.HONEST_MEMBERS_ARE_BELIEVED.require(
                    reply.bytes().length <= Limits.MAX_FRAME_BYTES,
                    () -> machine + " sent a frame that no client takes");
            world.witness(reply.bytes());
            var told = new ArrayList<ToClient>();
            ByteReader.decode(reply.bytes(), ProofFrame::messagesOf).forEach(honest -> told.addAll(tell(honest)));
            carry(told, reply.bytes().length);
        }

        private List<ToClient> tell(ToClient honest) {
            standing = honest instanceof ToClient.StandingIs news ? news.standing() : standing;
            Invariant.P7_CATCH_UP_BEFORE_ANSWERING.require(
                    standing != Standing.CATCHING_UP || !speaksOfTheLog(honest),
                    () -> machine + " sent " + TraceFormat.answer(honest) + " while catching up");
            if (app.isGuest()) {
                context.checker().rights().guests().onTold(app, honest);
            }
            if (honest instanceof ToClient.Deliver(CertifiedRange range)
                    && range.certificate().anchor() != null) {
                world.coverage().count(Milestone.ANCHOR_SERVED);
            }
            return behaviour().tell(honest);
        }

        private static boolean speaksOfTheLog(ToClient answer) {
            return switch (answer) {
                case ToClient.Deliver _,
                        ToClient.Latest _,
                        ToClient.Heads _,
                        ToClient.UnsureHeads _,
                        ToClient.HeadProof _,
                        ToClient.Located _,
                        ToClient.Trimmed _,
                        ToClient.Fetched _,
                        ToClient.LatestCheckpoint _ -> true;
                default -> false;
            };
        }

        @Override
        public void flush() {}

        @Override
        public boolean isWritable() {
            return hasRoom();
        }

        /** Requests go on arriving, as they may from a real socket for a while. */
        @Override
        public void setPaused(boolean pauses) {}

        @Override
        public void close(String reason) {
            hangUp(reason);
        }
    }
}
