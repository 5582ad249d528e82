package org.tallystick.client.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.crypto.AgreementKey;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/** What all the parts of one engine share. */
final class ClientContext {

    final Scheduler scheduler = new Scheduler();
    final ForkReporter forkReporter = new ForkReporter(this);
    final Identity identity;

    final ClientOptions options;
    final Network network;
    final RandomGenerator random;

    final int home;

    // Both are replaced when a group is added or a seat changes.
    Roster roster;
    Verifier verifier;
    long wallMillis;
    boolean isOffline;
    boolean isClosed;

    /** Closes each publisher and subscriber that is still open. */
    final List<Runnable> closers = new ArrayList<>(1);

    private final Map<Integer, List<TagKey>> tagKeysByGroup = new TreeMap<>();
    private final TreeMap<Integer, Topic> topicsByFirstPartition = new TreeMap<>();
    private final ProofCache proofs;
    private long lastId;

    ClientContext(Identity identity, ClientOptions options, Network network, RandomGenerator random) {
        this.identity = identity;
        this.roster = identity.roster();
        this.options = options;
        this.network = network;
        this.random = random;
        this.proofs = options.proofsOrNew();
        this.verifier = new Verifier(roster, proofs, this::mayHost);
        this.home = Objects.checkIndex(
                Objects.requireNonNullElse(
                        options.home(), identity.credential().app().member()),
                roster.members().size());
    }

    void learn(Roster grown) {
        if (grown.groups().size() > roster.groups().size()) {
            adopt(grown);
            network.rosterGrew(roster);
        }
    }

    /** Call it before judging a message. */
    void refreshRoster() {
        Roster latest = network.latest(roster);
        if (latest.epoch() > roster.epoch()) {
            adopt(latest);
            tagKeysByGroup.clear();
        }
    }

    private void adopt(Roster other) {
        roster = roster.mergedWith(other);
        verifier = new Verifier(roster, proofs, this::mayHost);
    }

    /** From now on, only the groups that host the topic can certify its batches. */
    void learn(Topic topic) {
        topicsByFirstPartition.put(topic.firstPartition(), topic);
    }

    /** A proof about a topic that the client does not use is believed for nothing, so it need not be judged. */
    private boolean mayHost(int group, int partition) {
        Map.Entry<Integer, Topic> nearest =
                roster.groups().size() == 1 ? null : topicsByFirstPartition.floorEntry(partition);
        if (nearest == null) {
            return true;
        }
        Topic topic = nearest.getValue();
        int index = partition - topic.firstPartition();
        return index >= topic.partitionCount() || topic.groupOf(index) == group;
    }

    long now() {
        return scheduler.now();
    }

    long requestDeadline() {
        return now() + microsOf(options.requestTimeout());
    }

    /** At least 1, and small enough to add to a time. */
    static long microsOf(Duration duration) {
        return Math.max(1, Math.min(TimeUnit.MICROSECONDS.convert(duration), Long.MAX_VALUE / 4));
    }

    static ClientException closed() {
        return new ClientException(Failure.CLOSED, "The client, publisher or subscriber has been closed.");
    }

    long nextId() {
        return ++lastId;
    }

    /** Up to half as long again, so that clients who saw the same fault do not all act at once. */
    long jittered(long micros) {
        return micros + random.nextLong(micros / 2 + 1);
    }

    /** The members that the client may talk to. */
    List<Integer> members() {
        return options.homeOnly()
                ? List.of(home)
                : IntStream.range(0, roster.members().size()).boxed().toList();
    }

    /** How many of {@link #members} may lie. */
    int maxFaulty() {
        return options.homeOnly() ? 0 : roster.group(0).maxFaulty();
    }

    /** Among so many, at least one honest member has attested whatever is certified. */
    int quorum() {
        return options.homeOnly() ? 1 : roster.group(0).quorum();
    }

    List<TagKey> tagKeys(int group) {
        return tagKeysByGroup.computeIfAbsent(
                group,
                ignored -> roster.group(group).nodes().stream()
                        // A node with a useless key gets a useless tag, and checks the signature instead.
                        .map(node -> agree(node.keys().agreement())
                                .or(() -> agree(identity.keys().agreement().publicKey()))
                                .orElseThrow())
                        .toList());
    }

    private Optional<TagKey> agree(AgreementKey other) {
        return identity.keys()
                .agreement()
                .agree(other, roster.exchange(), identity.credential().app());
    }

    <T> void complete(CompletableFuture<T> future, @Nullable T value) {
        scheduler.later(() -> future.complete(value));
    }

    void fail(CompletableFuture<?> future, ClientException error) {
        scheduler.later(() -> future.completeExceptionally(error));
    }
}
