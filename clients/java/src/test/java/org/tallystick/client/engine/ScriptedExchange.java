package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.engine.route.Network;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Identity;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.MemberListener;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.MirrorAddress;
import org.tallystick.config.SecretTopics;
import org.tallystick.config.TopicKeyring;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.transport.Connection;

/** Seven scripted members and any number of real client engines, in simulated time. It has one topic to begin with. */
public final class ScriptedExchange {
    public static final String TOPIC = "releases";
    public static final TopicPartition FIRST = new TopicPartition(TOPIC, 0);
    public static final TopicPartition SECOND = new TopicPartition(TOPIC, 1);
    public static final int FIRST_ID = 1;
    public static final int SECOND_ID = 2;
    public static final int HOME = 0;

    private static final long HOP_MICROS = 500;
    private static final long GIVE_UP_MICROS = 120 * Scheduler.SECONDS;

    private record Event(long atMicros, long order, Runnable task) {}

    public final CertifiedLog log = new CertifiedLog();
    public final List<ScriptedNode> nodes = new ArrayList<>();
    public Roster latestRoster = log.roster;

    /** False while the leaders order nothing, through no fault of the members that clients talk to. */
    public boolean isOrdering = true;

    /** How long each partition's leader takes to order a slice. */
    public IntToLongFunction orderingMillis = partition -> 0;

    /** False while no checkpoint follows the creation of a topic. */
    public boolean statesPlacements = true;

    /** Whether members prove single topics and relay standings. Tests of the direct questions turn it off. */
    public boolean offersShortcuts = true;

    /** The leader puts these ahead of the next slice, in the same batch. */
    public final List<Slice> cuttingIn = new ArrayList<>();

    /** What a client reaches at the address of a mirror, by its port. Those count from 1. */
    public BiFunction<Integer, Network.Receiver, Network.Connection> mirror = (port, receiver) -> {
        throw new AssertionError("No mirror was named");
    };

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::order));
    private final List<App> apps = new ArrayList<>();
    private final Identity author = log.newApp("author");
    private long nowMicros;
    private long eventsMade;

    public ScriptedExchange() {
        this(TOPIC);
    }

    /** With the same keys, and another name for its topic. */
    public ScriptedExchange(String topic) {
        for (int member = 0; member < CertifiedLog.MEMBERS; member++) {
            nodes.add(new ScriptedNode(this));
        }
        createTopic(topic, 2);
    }

    /** A process with one client. */
    public final class App implements MemberListener, MessageHandler {
        public final Identity identity;
        public final ClientEngine engine;
        public final List<MemberChange> changes = new ArrayList<>();
        public final List<Message> messages = new ArrayList<>();
        public final List<ClientException> errors = new ArrayList<>();
        public final List<Gap> gaps = new ArrayList<>();
        public final List<ProvenOffence> cases = new ArrayList<>();
        public final List<String> keyWaits = new ArrayList<>();
        public final List<String> mirrorFailures = new ArrayList<>();
        public int member = -1;
        public long wakeAtMicros;
        public long clockErrorMillis;

        private App(Identity identity, ClientOptions options) {
            this.identity = identity;
            Network network = new Network() {
                @Override
                public Connection connect(int group, int target, Receiver receiver) {
                    return nodes.get(target).accept(call -> afterOneHop(() -> call.accept(receiver)));
                }

                @Override
                public Connection connect(MirrorAddress address, Receiver receiver) {
                    return mirror.apply(address.address().port(), receiver);
                }

                @Override
                public Roster latest(Roster known) {
                    return known.mergedWith(latestRoster);
                }
            };
            engine = new ClientEngine(identity, options.withListener(this), network, new SplittableRandom(apps.size()));
            engine.setTime(nowMicros, wallMillis());
            apps.add(this);
        }

        @Override
        public void onEvidence(ProvenOffence found) {
            cases.add(found);
        }

        @Override
        public void onMirrorFailed(String why) {
            mirrorFailures.add(why);
        }

        @Override
        public void onAwaitingKey(String why) {
            keyWaits.add(why);
        }

        public PublisherEngine publisher() {
            return engine.newPublisher(PublisherOptions.DEFAULT.withInstance(0));
        }

        /** Its first message would otherwise wait for a quorum. */
        public void confirmsTheTopic() {
            await(engine.prepareToPublish(TOPIC));
        }

        public SubscriberEngine subscriber() {
            return engine.newSubscriber(this);
        }

        public List<String> texts() {
            return messages.stream().map(Message::text).toList();
        }

        public List<String> reasons() {
            return changes.stream()
                    .map(change -> change.member() + " " + change.reason())
                    .toList();
        }

        @Override
        public void onLeft(MemberChange change) {
            changes.add(change);
        }

        @Override
        public void onUsing(int group, int used, Standing standing) {
            member = used;
        }

        @Override
        public void onMessage(Message message) {
            messages.add(message);
        }

        @Override
        public void onGap(Gap gap) {
            gaps.add(gap);
        }

        @Override
        public void onError(ClientException error) {
            errors.add(error);
        }
    }

    public App app() {
        return app(ClientOptions.DEFAULT);
    }

    public App app(ClientOptions options) {
        return new App(log.newApp("app-" + apps.size()), options);
    }

    /** Its roster has a second group, for which the same nodes answer. */
    public App appOfTwoGroups() {
        Identity plain = log.newApp("app-" + apps.size());
        var random = new SplittableRandom(200);
        Group first = log.roster.group(0);
        var second = new Group(first.nodes().stream()
                .map(node -> new NodeEntry(
                        PrivateKeys.generate(random).publicKeys(), node.peerAddress(), node.clientAddress()))
                .toList());
        latestRoster =
                new Roster(log.roster.exchange(), log.roster.name(), log.roster.members(), List.of(first, second));
        return new App(
                new Identity(latestRoster, plain.credential(), plain.keys(), plain.keyring()), ClientOptions.DEFAULT);
    }

    public App appWithMirrors(int count) {
        Identity plain = log.newApp("app-" + apps.size());
        List<MirrorAddress> mirrors = IntStream.rangeClosed(1, count)
                .mapToObj(port -> new MirrorAddress(new Address("mirror", port), log.roster.memberName(3), "mirror"))
                .toList();
        return new App(
                new Identity(log.roster, plain.credential(), plain.keys(), plain.keyring(), mirrors),
                ClientOptions.DEFAULT);
    }

    /** One that may use encrypted topics. */
    public App appOf(int member, String name, SecretTopics... expected) {
        ClientProfile profile = ClientProfile.issue(log.roster, member, log.authority(member), name);
        return new App(
                new Identity(
                        log.roster,
                        profile.credential(),
                        profile.keys(),
                        profile.keyring().expecting(List.of(expected))),
                ClientOptions.DEFAULT);
    }

    /** The same app with another keyring. */
    public App withKeyring(App app, TopicKeyring keyring) {
        return new App(
                new Identity(log.roster, app.identity.credential(), app.identity.keys(), keyring),
                ClientOptions.DEFAULT);
    }

    /** Another process of the same app, started later. The first keeps running unless it is closed. */
    public App secondProcessOf(App first, ClientOptions options) {
        runFor(5);
        return new App(first.identity, options);
    }

    /** Returns the new keys, with which nothing is signed yet. */
    public PrivateKeys retireKeyOf(int member) {
        Roster roster = latestRoster;
        NodeEntry old = roster.group(0).node(member);
        var random = new SplittableRandom(100 + member);
        PrivateKeys keys = PrivateKeys.generate(random);
        var holder = new Member(
                roster.memberName(member), SigningKey.generate(random).verifyingKey());
        var next = new NodeEntry(keys.publicKeys(), old.peerAddress(), old.clientAddress());
        var change = new SeatChange(roster.epoch() + 1, member, holder, true, List.of(new SeatChange.Node(0, next)));
        prove(change);
        return keys;
    }

    /** Its node goes on answering. */
    public void vacateSeatOf(int member) {
        prove(SeatChange.leaving(latestRoster.epoch() + 1, member));
    }

    private void prove(SeatChange change) {
        // Receipts carry the proof, and nothing here checks it.
        CertifiedRange any = log.of(Catalog.GOVERNANCE_PARTITION).get(0);
        var proof = new EpochProof(change.epoch(), any.first(), any.certificate());
        latestRoster = latestRoster.with(new Amendment(change, 1_000 + change.member(), proof));
    }

    public ScriptedNode home() {
        return nodes.get(HOME);
    }

    public static OutgoingMessage text(String value) {
        return OutgoingMessage.ofText(TOPIC, value).withPartition(0);
    }

    public void createTopic(String name, int partitions) {
        write(
                Catalog.GOVERNANCE_PARTITION,
                List.of(new CreateTopic(name, partitions).with(Access.OPEN).encode()));
    }

    /** Logs a proposal, and a quorum's approvals. */
    public void enact(Change change) {
        var motion = new Motion(0, 1, wallMillis() + 60_000, "", List.of(change));
        write(Catalog.GOVERNANCE_PARTITION, List.of(log.open(motion).encode()));
        for (int member = 1; member < 5; member++) {
            write(
                    Catalog.GOVERNANCE_PARTITION,
                    List.of(log.approve(motion, member).encode()));
        }
    }

    /** Logs one batch of somebody else's messages. */
    public void write(int partition, String... texts) {
        write(
                partition,
                Arrays.stream(texts)
                        .map(value -> text(value).content().encode(Compression.NONE))
                        .toList());
    }

    public void write(int partition, List<byte[]> records) {
        assertThat(offer(sliceOf(partition, records))).isTrue();
    }

    public Slice sliceOf(int partition, List<byte[]> bodies) {
        var publisher = new PublisherId(author.credential().app(), 0);
        long sequence = log.lastLogged(partition, header -> header.publisher().equals(publisher))
                .map(logged -> logged.proof().header().nextSequence())
                .orElse(0L);
        Records records = Records.of(bodies);
        var header = new SliceHeader(publisher, partition, 1, sequence, records.count(), records.root());
        List<Authorship> shares = Authorship.sign(
                log.roster.exchange(), author.credential(), author.keys().signing(), List.of(header), log.recovery());
        return new Slice(header, shares.get(0), records);
    }

    /** Logs the slice if the rules for sequences and recoveries allow. */
    public boolean offer(Slice slice) {
        return isSignedForLastRecovery(slice) && offerAsIfSignedAhead(slice);
    }

    /** Only the rule for sequences keeps out a slice that was signed for a recovery ahead of time. */
    public boolean offerAsIfSignedAhead(Slice slice) {
        SliceHeader header = slice.header();
        SliceHeader last = log.lastLogged(header, any -> true)
                .map(logged -> logged.proof().header())
                .orElse(null);
        boolean follows = last == null
                ? header.firstSequence() == 0
                : header.firstSequence() == last.nextSequence() && header.session() >= last.session();
        follows &= header.previousSession() == SliceHeader.ANY_SESSION
                || (last != null && header.previousSession() == last.session());
        if (follows && isOrdering) {
            int partitions = partitionCount();
            var slices = new ArrayList<>(cuttingIn);
            cuttingIn.clear();
            slices.add(slice);
            CertifiedRange range = log.append(slices, wallMillis());
            nodes.forEach(node -> node.onCertified(range));
            if (statesPlacements && partitionCount() > partitions) {
                statePlacements();
            }
        }
        return follows && isOrdering;
    }

    private int partitionCount() {
        return log.catalog.topics().stream()
                .mapToInt(log.catalog::plannedPartitionCount)
                .sum();
    }

    boolean isSignedForLastRecovery(Slice slice) {
        return slice.authorship().recovery() >= log.recovery();
    }

    public void statePlacements() {
        CertifiedRange range = log.statePlacements(wallMillis());
        nodes.forEach(node -> node.onCertified(range));
    }

    /** Logs a checkpoint that lets the batches up to this height go. */
    public void checkpoint(int partition, int trimHeight) {
        CertifiedRange range = log.checkpoint(partition, trimHeight, wallMillis());
        nodes.forEach(node -> node.onCertified(range));
    }

    public void trimEverything(int partition) {
        checkpoint(partition, log.of(partition).size());
    }

    public List<String> loggedTexts(int partition) {
        return log.slices(partition).stream()
                .flatMap(slice -> slice.records().toList().stream())
                .map(record ->
                        new String(Objects.requireNonNull(Content.decode(record).value()), StandardCharsets.UTF_8))
                .toList();
    }

    public int connectionsAccepted() {
        return nodes.stream().mapToInt(node -> node.connectionsAccepted).sum();
    }

    public int slicesReceived() {
        return nodes.stream().mapToInt(node -> node.received.size()).sum();
    }

    public void afterOneHop(Runnable task) {
        events.add(new Event(nowMicros + HOP_MICROS, eventsMade++, task));
    }

    public void after(long millis, Runnable task) {
        if (millis == 0) {
            task.run();
        } else {
            events.add(new Event(nowMicros + millis * Scheduler.MILLIS, eventsMade++, task));
        }
    }

    public long wallMillis() {
        return 1_800_000_000_000L + nowMicros / Scheduler.MILLIS;
    }

    public void runFor(long millis) {
        run(() -> false, nowMicros + millis * Scheduler.MILLIS);
    }

    /** The clients' thread gets one turn, and then none for so long. What the members send meanwhile waits. */
    public void starveClientsFor(long millis) {
        nowMicros += millis * Scheduler.MILLIS;
        for (App app : apps) {
            app.engine.setTime(nowMicros, wallMillis() + app.clockErrorMillis);
            app.engine.finishTurn();
        }
        while (!events.isEmpty() && events.element().atMicros <= nowMicros) {
            events.remove().task.run();
        }
    }

    /** Returns how many milliseconds it took. */
    public long runUntil(BooleanSupplier condition) {
        long startMicros = nowMicros;
        run(condition, nowMicros + GIVE_UP_MICROS);
        assertThat(condition.getAsBoolean()).as("reached in two minutes").isTrue();
        return (nowMicros - startMicros) / Scheduler.MILLIS;
    }

    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    public ClientException failureOf(CompletableFuture<?> future) {
        Throwable error = await(future.handle((value, thrown) -> Optional.ofNullable(thrown)))
                .orElseThrow(() -> new AssertionError("It succeeded with " + future.join()));
        return (ClientException) error;
    }

    private void run(BooleanSupplier isDone, long endMicros) {
        while (true) {
            long nextMicros = endMicros;
            for (App app : apps) {
                app.wakeAtMicros = app.engine.finishTurn();
                nextMicros = Math.min(nextMicros, app.wakeAtMicros);
            }
            if (isDone.getAsBoolean() || nowMicros == endMicros) {
                return;
            }
            nowMicros = events.isEmpty() ? nextMicros : Math.min(nextMicros, events.element().atMicros);
            apps.forEach(app -> app.engine.setTime(nowMicros, wallMillis() + app.clockErrorMillis));
            while (!events.isEmpty() && events.element().atMicros == nowMicros) {
                events.remove().task.run();
            }
        }
    }
}
