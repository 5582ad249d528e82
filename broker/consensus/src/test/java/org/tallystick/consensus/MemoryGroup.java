package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.LogSummary;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.inspect.AuthenticSlice;
import org.tallystick.consensus.inspect.Inspector;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Change;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/** Replicas on a perfect network with instant disks. The simulator has the imperfect ones. */
final class MemoryGroup {
    private static final long TRIP_MICROS = 500;

    private record Event(long at, long order, Runnable action) {}

    final List<Host> hosts = new ArrayList<>();
    final Roster roster;
    /** With the changes that any replica has certified. Connections would carry them to all at once. */
    Roster latest;

    final List<SigningKey> authorities;
    long now;
    long flushes;

    /** By default a slice stays valid through every recovery, so that only the rule under test can keep it out. */
    int signsForRecovery = LeaderSchedule.MAX_RECOVERY;

    /** As if each view change met a batch under way: no stated height lets a view start, so its leader sends a new view message. */
    boolean needsNewViews;

    private final Random random = new Random(1);
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final SignatureCache signatures = new SignatureCache(1 << 16);
    private final List<PrivateKeys> keys;
    private final Tuning tuning;

    private final PrivateKeys appKeys = PrivateKeys.generate(random);
    private final Credential credential;
    private final Map<AppId, List<TagKey>> tagKeysByApp = new HashMap<>();
    private long order;

    MemoryGroup(int size) {
        this(size, Tuning.DEFAULT);
    }

    MemoryGroup(int size, Tuning tuning) {
        this.tuning = tuning;
        keys = IntStream.range(0, size)
                .mapToObj(_ -> PrivateKeys.generate(random))
                .toList();
        authorities = new ArrayList<>(IntStream.range(0, size)
                .mapToObj(_ -> SigningKey.generate(random))
                .toList());
        var address = new Address("localhost", 1);
        roster = Roster.founding(
                "test",
                IntStream.range(0, size)
                        .mapToObj(i ->
                                new Member("member-" + i, authorities.get(i).verifyingKey()))
                        .toList(),
                List.of(new Group(keys.stream()
                        .map(key -> new NodeEntry(key.publicKeys(), address, address))
                        .toList())));
        latest = roster;
        credential =
                Credential.issue(roster.exchange(), authorities.getFirst(), new AppId(0, "app", appKeys.publicKeys()));
        IntStream.range(0, size).forEach(member -> hosts.add(new Host(member, RecoveredState.EMPTY)));
        runUntil(() -> hosts.stream().allMatch(host -> host.replica.status().standing() == Standing.CURRENT));
    }

    void createPartitions(int count) {
        submit(0, 0, 0, List.of(Catalog.GOVERNANCE_PARTITION), new CreateTopic("topic", count).encode());
        // The second batch is the checkpoint that states the topic.
        runUntil(() -> hosts.stream().allMatch(host -> host.height(0) == 2));
    }

    /** With every member's approval. Call it only after {@link #createPartitions}. */
    void enact(Change change) {
        var motion = new Motion(0, now, Retention.UNLIMITED, "", List.of(change));
        for (int member = 0; member < hosts.size(); member++) {
            govern(member == 0 ? proposal(motion) : vote(motion, member, true));
        }
    }

    OpenMotion proposal(Motion motion) {
        return OpenMotion.sign(roster.exchange(), authorities.get(motion.proposer()), motion);
    }

    MotionVote vote(Motion motion, int member, boolean approves) {
        return MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, approves);
    }

    void govern(Encodable record) {
        long height = hosts.getFirst().height(0);
        long commands = Objects.requireNonNull(hosts.getFirst().log.get(0))
                .getLast()
                .last()
                .header()
                .nextOffset();
        submit(0, 0, commands, List.of(Catalog.GOVERNANCE_PARTITION), record.encode());
        runUntil(() -> hosts.stream().allMatch(host -> host.height(0) > height));
    }

    /** One request, with the same record for each of the partitions. */
    void submit(int home, long session, long sequence, List<Integer> partitions, byte[] record) {
        submit(home, session, SliceHeader.ANY_SESSION, sequence, partitions, record);
    }

    void submit(int home, long session, long previousSession, long sequence, List<Integer> partitions, byte[] record) {
        var records = Records.of(List.of(record));
        var publisher = new PublisherId(credential.app(), 0);
        List<SliceHeader> headers = partitions.stream()
                .map(id -> new SliceHeader(publisher, id, session, previousSession, sequence, 1, records.root()))
                .toList();
        List<Authorship> authorships =
                Authorship.sign(roster.exchange(), credential, appKeys.signing(), headers, signsForRecovery);
        Host host = hosts.get(home);
        List<TagKey> tagKeys = tagKeysOf(credential.app());
        host.later(0, () -> {
            for (int i = 0; i < headers.size(); i++) {
                var slice = new Slice(headers.get(i), authorships.get(i), records);
                host.replica.onSubmission(host.inspect(new Submission(slice, Authenticator.of(tagKeys, slice))));
            }
        });
    }

    /** One signed request: the first slice of each of several publishers, whose app {@code issuer} vouches for. */
    List<Submission> firstSlices(int issuer, int partition, IntStream instances, byte[] record) {
        return slices(issuer, partition, instances, 0, record);
    }

    List<Submission> slices(int issuer, int partition, IntStream instances, long sequence, byte[] record) {
        return slices(issuer, partition, app -> instances.mapToObj(i -> new PublisherId(app, i)), sequence, record);
    }

    /** The first slice of an ID with this expiry. */
    List<Submission> expiringSlice(int issuer, int partition, long expiresAtMillis) {
        return slices(issuer, partition, app -> Stream.of(new PublisherId(app, 0, expiresAtMillis)), 0, new byte[1]);
    }

    List<Submission> slices(
            int issuer, int partition, Function<AppId, Stream<PublisherId>> ids, long sequence, byte[] record) {
        var issued = Credential.issue(
                roster.exchange(), authorities.get(issuer), new AppId(issuer, "other-app", appKeys.publicKeys()));
        var records = Records.of(List.of(record));
        List<SliceHeader> headers = ids.apply(issued.app())
                .map(id -> new SliceHeader(id, partition, 0, sequence, 1, records.root()))
                .toList();
        List<Authorship> authorships =
                Authorship.sign(roster.exchange(), issued, appKeys.signing(), headers, signsForRecovery);
        List<TagKey> tagKeys = tagKeysOf(issued.app());
        return IntStream.range(0, headers.size())
                .mapToObj(i -> new Slice(headers.get(i), authorships.get(i), records))
                .map(slice -> new Submission(slice, Authenticator.of(tagKeys, slice)))
                .toList();
    }

    /** An app with keys of its own. */
    final class App {
        private final PrivateKeys own = PrivateKeys.generate(random);
        private final Credential issued;
        private final List<TagKey> tagKeys;

        private App(int issuer, String name) {
            issued = Credential.issue(
                    roster.exchange(), authorities.get(issuer), new AppId(issuer, name, own.publicKeys()));
            tagKeys = keys.stream()
                    .map(node -> own.agreement()
                            .agree(node.publicKeys().agreement(), roster.exchange(), id())
                            .orElseThrow())
                    .toList();
        }

        AppId id() {
            return issued.app();
        }

        Submission slice(int partition, long sequence, List<byte[]> contents) {
            return sliceOf(new PublisherId(id(), 0), partition, sequence, contents);
        }

        Submission appWideSlice(int partition, long sequence, List<byte[]> contents) {
            return sliceOf(new PublisherId(id(), 0, PublisherId.APP_WIDE), partition, sequence, contents);
        }

        private Submission sliceOf(PublisherId publisher, int partition, long sequence, List<byte[]> contents) {
            var records = Records.of(contents);
            var header = new SliceHeader(publisher, partition, 0, sequence, records.count(), records.root());
            var slice = new Slice(
                    header,
                    Authorship.sign(roster.exchange(), issued, own.signing(), List.of(header), signsForRecovery)
                            .getFirst(),
                    records);
            return new Submission(slice, Authenticator.of(tagKeys, slice));
        }
    }

    App newApp(int issuer, String name) {
        return new App(issuer, name);
    }

    PublisherId publisher(int instance) {
        return new PublisherId(credential.app(), instance);
    }

    /** For another app, which has the same keys. */
    Credential issue(int member, String name) {
        return Credential.issue(
                roster.exchange(), authorities.get(member), new AppId(member, name, appKeys.publicKeys()));
    }

    /** The credential of a {@link #publisher}, with a false signature of the app. */
    Authorship unsigned() {
        return new Authorship(
                MerkleTree.lonePath(), new Signature(new byte[Signature.BYTES]), credential.issuerSignature());
    }

    /** For a slice of a {@link #publisher}. */
    Submission tagged(Slice slice) {
        return new Submission(
                slice, Authenticator.of(tagKeysOf(slice.header().publisher().app()), slice));
    }

    Inspector inspectorOf(int member) {
        return hosts.get(member).inspector;
    }

    private Inspector newInspector(int member) {
        return new Inspector(
                new Seat(roster, 0, member), () -> latest, keys.get(member).agreement(), signatures, () -> now);
    }

    SigningKey signingKeyOf(int member) {
        return keys.get(member).signing();
    }

    private List<TagKey> tagKeysOf(AppId app) {
        return tagKeysByApp.computeIfAbsent(
                app,
                _ -> keys.stream()
                        .map(node -> appKeys.agreement()
                                .agree(node.publicKeys().agreement(), roster.exchange(), app)
                                .orElseThrow())
                        .toList());
    }

    long wallMillis() {
        return 1_800_000_000_000L + now / 1000;
    }

    void wipeAndRestart(int member) {
        restartFrom(member, RecoveredState.EMPTY);
    }

    void restartFrom(int member, RecoveredState disk) {
        hosts.get(member).isUp = false;
        hosts.set(member, new Host(member, disk));
    }

    /** Its disk holds what {@link #createPartitions} logged, and that vote without its batch. */
    void restartHavingPrepared(int member, Leaf prepared) {
        restartInView(member, prepared.partition(), prepared.view(), prepared);
    }

    /** Its disk holds what {@link #createPartitions} logged, and that it has entered this view. */
    void restartInView(int member, int partition, long view, @Nullable Leaf prepared) {
        List<CertifiedRange> ranges =
                Objects.requireNonNull(hosts.get(member).log.get(0));
        List<Batch> batches =
                ranges.stream().flatMap(range -> range.batches().stream()).toList();
        LogSummary summary = LogSummary.empty(ChainHead.genesis(roster.exchange(), 0));
        batches.forEach(summary::add);
        var governance = new RecoveredPartition(
                0,
                0,
                0,
                batches.getLast().head(),
                new SequenceTable(List.of()),
                List.of(),
                null,
                null,
                ranges.getLast().certificate(),
                summary);
        var voted = new RecoveredPartition(
                partition, view, view, null, new SequenceTable(List.of()), List.of(), prepared, null, null, null);
        long counter = Statement.Progress.counterAt(0, wallMillis() + 1);
        restartFrom(
                member,
                new RecoveredState(
                        counter,
                        false,
                        List.of(),
                        batches,
                        List.of(governance, voted),
                        JournalRecord.RecoveryStatus.NONE,
                        JournalRecord.Starts.settledUpTo(counter)));
    }

    void after(long micros, Runnable action) {
        events.add(new Event(now + micros, order++, action));
    }

    void runFor(long micros) {
        long end = now + micros;
        runUntil(() -> now >= end);
    }

    /** Returns how long it took. */
    long runUntil(BooleanSupplier done) {
        long start = now;
        while (!done.getAsBoolean()) {
            assertThat(now - start).as("simulated time").isLessThan(60_000_000);
            long until = now + 1000;
            while (events.element().at() <= until) {
                Event event = events.remove();
                now = event.at();
                event.action().run();
            }
            now = until;
        }
        return now - start;
    }

    final class Host extends TestHost {
        final Replica replica;
        final Map<Integer, List<CertifiedRange>> log = new HashMap<>();
        final List<Refusal> refusals = new ArrayList<>();
        final List<SliceHeader> passed = new ArrayList<>();
        boolean isUp = true;
        long heldBytes;
        long clockErrorMillis;
        long syncMicros = TRIP_MICROS;
        /** What it sends before then arrives only after. */
        long holdsBackUntil;
        /** What each input costs. The others wait their turn meanwhile. */
        long microsPerInput;
        /** It takes up no input before then. */
        long busyUntil;
        /** Sees all that the replica sends, and may keep it back. */
        Predicate<PeerMessage> sends = _ -> true;

        /** Whether the network carries a message to that member. */
        BiPredicate<Integer, PeerMessage> reaches = (_, _) -> true;

        /** Is told of each member whose links the replica wants made anew. */
        IntConsumer onRedial = _ -> {};

        /** Sees what each flush writes. */
        Consumer<List<JournalRecord>> onSynced = _ -> {};

        private final Map<Digest, Batch> held = new HashMap<>();
        private final int member;

        private final EnvelopeSigner envelopeSigner;
        private long wakeAt = Long.MAX_VALUE;
        private @Nullable Runnable endOfSync;

        /** Messages to a host that is down are lost, but its own sync ends once it runs again. */
        private boolean hasMissedEndOfSync;

        Host(int member, RecoveredState disk) {
            super(new Seat(roster, 0, member), newInspector(member));
            this.member = member;
            envelopeSigner = new EnvelopeSigner(
                    seat, keys.get(member).signing(), records -> sync(JournalRecord.singly(records)));
            replica = new Replica(seat, tuning, random.nextLong(), disk, this);
            later(0, () -> {});
        }

        private void sync(List<JournalRecord> records) {
            flushes++;
            onSynced.accept(records);
            for (JournalRecord record : records) {
                if (record instanceof JournalRecord.Held(Batch batch)) {
                    heldBytes += batch.sizeBytes();
                    held.put(batch.hash(), batch);
                } else if (record instanceof JournalRecord.Released released) {
                    held.remove(released.batchHash());
                }
            }
        }

        /** By its journal, and not by the replica's own account. */
        long uncertifiedBytes() {
            held.values().removeIf(batch -> batch.height() <= height(batch.partition()));
            return held.values().stream().mapToLong(Batch::sizeBytes).sum();
        }

        void submit(List<Submission> slices) {
            later(0, () -> slices.forEach(slice -> replica.onSubmission(inspect(slice))));
        }

        AuthenticSlice inspect(Submission slice) {
            if (inspector.inspect(slice, false) instanceof AuthenticSlice authenticSlice) {
                return authenticSlice;
            }
            throw new NoSuchElementException("The slice was declined");
        }

        /** Signs a statement that the replica never made, and sends it to its peers. */
        void lie(Statement statement) {
            broadcast(Envelope.sign(roster, 0, member, keys.get(member).signing(), List.of(statement)));
        }

        long height(int partition) {
            return log.containsKey(partition)
                    ? log.get(partition).getLast().last().height()
                    : 0;
        }

        long nextOffset(int partition) {
            return log.containsKey(partition)
                    ? log.get(partition).getLast().last().head().nextOffset()
                    : 0;
        }

        private void later(long micros, Runnable input) {
            events.add(new Event(now + micros, order++, () -> {
                if (microsPerInput == 0 && busyUntil <= now) {
                    takeTurn(input);
                } else {
                    busyUntil = Math.max(busyUntil, now) + microsPerInput;
                    events.add(new Event(busyUntil, order++, () -> takeTurn(input)));
                }
            }));
        }

        private void takeTurn(Runnable input) {
            hasMissedEndOfSync |= !isUp && input.equals(endOfSync);
            if (isUp) {
                if (hasMissedEndOfSync) {
                    hasMissedEndOfSync = false;
                    later(0, Objects.requireNonNull(endOfSync));
                }
                replica.setTime(now, wallMillis() + clockErrorMillis);
                input.run();
                long next = replica.finishTurn();
                if (next < wakeAt || wakeAt <= now) {
                    wakeAt = next;
                    later(next - now, () -> {});
                }
            }
        }

        @Override
        public void send(int to, PeerMessage message) {
            if (sends.test(message) && reaches.test(to, message)) {
                deliver(to, message);
            }
        }

        @Override
        public void redial(int to) {
            onRedial.accept(to);
        }

        void deliver(int to, PeerMessage message) {
            Host peer = hosts.get(to);
            peer.later(
                    Math.max(0, holdsBackUntil - now) + TRIP_MICROS,
                    () -> peer.replica.onPeerMessage(peer.receive(this, message)));
        }

        @Override
        public void flush(Flush flush) {
            endOfSync = () -> {
                List<Envelope> envelopes = envelopeSigner.syncAndSign(flush);
                envelopes.forEach(envelope -> broadcast(needsNewViews ? withHighLocks(envelope) : envelope));
                replica.onFlushed(envelopes);
            };
            later(syncMicros, endOfSync);
        }

        private Envelope withHighLocks(Envelope envelope) {
            List<Statement> changed = envelope.statements().stream()
                    .map(statement -> statement instanceof Statement.LockHeight(int partition, long view, long _)
                            ? new Statement.LockHeight(partition, view, Integer.MAX_VALUE)
                            : statement)
                    .toList();
            return changed.equals(envelope.statements())
                    ? envelope
                    : Envelope.sign(roster, 0, member, keys.get(member).signing(), changed);
        }

        @Override
        public void serveHistory(int to, HistoryQuery query) {
            var ranges = new ArrayList<CertifiedRange>();
            for (Height after : query.after()) {
                log.getOrDefault(after.partition(), List.of()).stream()
                        .filter(range -> range.last().height() > after.height())
                        .findFirst()
                        .ifPresent(ranges::add);
            }
            send(to, new HistoryReply(query.purpose(), query.id(), ranges));
        }

        @Override
        public void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
            assertThat(batches.getFirst().height())
                    .isEqualTo(height(batches.getFirst().partition()) + 1);
            log.computeIfAbsent(batches.getFirst().partition(), _ -> new ArrayList<>())
                    .add(range.get());
        }

        @Override
        public void rosterChanged(Roster changed) {
            latest = changed;
        }

        @Override
        public void passed(SliceHeader slice) {
            passed.add(slice);
        }

        @Override
        public void refused(SliceHeader slice, Refusal reason) {
            refusals.add(reason);
        }
    }
}
