package org.tallystick.simulator.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network;
import org.tallystick.cold.BucketReader;
import org.tallystick.cold.ColdSettings;
import org.tallystick.config.MirrorAddress;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.TraceFormat;
import org.tallystick.simulator.world.World;

/**
 * An app's connection to a mirror. Those of the {@link SimulatedCopy}s are honest. At a member's, each connection may meet one that
 * misbehaves, with that member's object stores or with a copy.
 */
public final class SimulatedMirror implements Network.Connection {
    private enum Manner {
        HONEST,
        DOWN,
        /** It never greets, or falls silent in the middle of an answer. */
        STALLING,
        /** It gives one range for each request, just in time. */
        TRICKLING,
        /** It gives all that was asked for, just in time. */
        SLOW,
        /** It serves all that the stores were given before any recovery. */
        NOSTALGIC,
        /** It alters a bit of some frames. */
        ALTERING,
        /** It leaves out, repeats and reorders genuine ranges, and answers for other partitions and heights. */
        MUDDLING
    }

    private final GroupContext context;
    private final World world;
    private final Dice dice;
    private final int member;
    private final Network.Receiver receiver;
    private final Manner manner;
    private final @Nullable SimulatedCopy copy;
    private long downMicros;
    private boolean isClosed;

    public SimulatedMirror(GroupContext context, MirrorAddress address, Network.Receiver receiver) {
        this.context = context;
        this.receiver = receiver;
        world = context.world();
        dice = context.dice();
        member = address.address().port() - 1;
        Optional<SimulatedCopy> own = SimulatedCopy.at(address);
        manner = own.isPresent() || dice.nextBoolean() ? Manner.HONEST : dice.oneOf(List.of(Manner.values()));
        copy = own.orElse(manner != Manner.HONEST && dice.nextBoolean() ? SimulatedCopy.FIRST_HAND : null);
        world.trace(address, () -> "is " + manner);
        if (manner == Manner.DOWN) {
            down(0, () -> receiver.onRefused("connection refused"));
        } else if (manner != Manner.STALLING || dice.nextBoolean()) {
            say(new ToClient.StandingIs(Standing.CURRENT).encode(), 0);
        }
    }

    /** One for each member, and perhaps those of the two copies. */
    public static List<MirrorAddress> allOf(Roster roster, boolean withCopies) {
        String keeper = roster.memberName(roster.seats().min().orElseThrow());
        Stream<MirrorAddress> ofCopies = Stream.of(SimulatedCopy.values())
                .filter(_ -> withCopies)
                .map(copy -> new MirrorAddress(new Address("mirror", copy.port()), keeper, "mirror"));
        Stream<MirrorAddress> ofMembers = roster.seats()
                .mapToObj(member ->
                        new MirrorAddress(new Address("mirror", member + 1), roster.memberName(member), "mirror"));
        return Stream.concat(ofMembers, ofCopies).toList();
    }

    @Override
    public void send(ToNode message) {
        var fetch = (ToNode.Fetch) ByteReader.decode(message.encode(), ToNode::read);
        var frames = new ArrayList<>(answer(
                manner == Manner.MUDDLING && dice.nextBoolean()
                        ? new ToNode.Fetch(
                                fetch.id(),
                                Math.max(1, fetch.partition() + dice.nextInt(-1, 2)),
                                Math.max(0, fetch.afterHeight() + dice.nextInt(-8, 9)),
                                fetch.untilHeight(),
                                fetch.softLimitBytes())
                        : fetch));
        if (!frames.isEmpty()) {
            world.coverage().count(manner == Manner.HONEST ? Milestone.MIRROR_SERVED : Milestone.MIRROR_LIED);
            spoil(frames);
        }
        frames.forEach(frame -> say(frame, manner == Manner.SLOW ? 9 * World.SECOND : 0));
        if (manner != Manner.STALLING) {
            say(
                    new ToClient.Fetched(fetch.id(), fetch.partition(), null).encode(),
                    manner == Manner.TRICKLING || manner == Manner.SLOW ? 9 * World.SECOND : 0);
        }
    }

    private void spoil(List<byte[]> frames) {
        int at = dice.nextInt(frames.size());
        switch (manner) {
            case TRICKLING -> frames.subList(1, frames.size()).clear();
            case STALLING -> frames.subList(at, frames.size()).clear();
            case ALTERING ->
                frames.get(at)[dice.nextInt(frames.get(at).length)] ^= (byte) (1 << dice.nextInt(Byte.SIZE));
            case MUDDLING -> {
                byte[] moved = dice.nextBoolean() ? frames.remove(at) : frames.get(at);
                if (dice.nextBoolean()) {
                    frames.add(moved);
                }
            }
            case HONEST, DOWN, SLOW, NOSTALGIC -> {}
        }
    }

    private List<byte[]> answer(ToNode.Fetch fetch) {
        return copy != null ? copy.answer(context.messageRecord(), fetch) : answerFromTheStores(fetch);
    }

    /** By the very code that ships. Its caches are empty each time, since what they evict does not follow from the seed. */
    private List<byte[]> answerFromTheStores(ToNode.Fetch fetch) {
        for (int group = 0; group < context.founders().roster().groups().size(); group++) {
            var store = new SimulatedBucket(world, ColdSettings.DEFAULT);
            for (SimulatedMachine machine : context.group(group).network().machines()) {
                SimulatedBucket bucket = machine.storage().bucket();
                if (machine.member() == member && bucket != null) {
                    bucket.copyTo(store, manner == Manner.NOSTALGIC);
                }
            }
            try {
                List<byte[]> frames = new BucketReader(
                                store, context.founders().roster().exchange(), member, 1L << 40, () -> 0)
                        .answer(fetch, group, Long.MAX_VALUE, 0);
                if (!frames.isEmpty()) {
                    return frames;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return List.of();
    }

    private void say(byte[] frame, long delayMicros) {
        down(delayMicros, () -> {
            ToClient message;
            try {
                message = ByteReader.decode(frame, ToClient::read);
            } catch (MalformedException e) {
                receiver.onMalformed(String.valueOf(e.getMessage()));
                return;
            }
            if (message instanceof ToClient.Fetched(long _, int _, CertifiedRange range)
                    && range != null
                    && context.messageRecord().isLost(range.last().hash())) {
                world.coverage().count(Milestone.MIRROR_SERVED_A_LOST_BRANCH);
            }
            world.trace("the mirror of " + member, () -> "=> " + TraceFormat.answer(message));
            receiver.onMessage(message);
        });
    }

    private void down(long delayMicros, Runnable arrival) {
        downMicros = Math.max(
                downMicros, world.nowMicros() + delayMicros + context.network().drawLatencyMicros());
        world.after(downMicros - world.nowMicros(), () -> {
            if (!isClosed) {
                arrival.run();
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
