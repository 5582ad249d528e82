package org.tallystick.client.engine.metadata;

import static org.tallystick.client.engine.metadata.KeyWatch.LONG_AGO;
import static org.tallystick.client.engine.time.ClientTimings.RENEWAL_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.keys.KeyHolder;
import org.tallystick.client.engine.metadata.GovernanceReader.Assurance;
import org.tallystick.client.engine.route.Route;
import org.tallystick.client.engine.route.Routes;
import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.client.engine.verify.LoggedRecord;
import org.tallystick.client.engine.verify.ReceiptFactory;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.SecretTopics;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GuestRights;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Names;

/**
 * Finds topics. Any group can prove that a topic exists, so clients spread their look-ups, and need group 0 only to create topics
 * or to learn that one does not exist. Readers also ask it, if it answers, whether a recovery has lost the topic since.
 */
public final class TopicDirectory {

    /** A partition by its name, its ID and the group that hosts it. */
    public record Place(TopicPartition name, int partition, int group) {}

    /**
     * @param proofEpoch the earliest that the checkpoint which places the topic may be of
     * @param takesUnconfirmed see {@link #isUnconfirmed}
     * @param needsTerms whether only a whole {@link Topic} will do
     * @param afterPartition it looks for a placement above this ID, until a quorum has shown that there is none
     * @param readSinceMicros a copy of the governance log counts only if it has been read on since then
     */
    private record Wanted(
            int proofEpoch, boolean takesUnconfirmed, boolean needsTerms, int afterPartition, long readSinceMicros) {
        static final Wanted FOR_READING = new Wanted(0, true, false);

        Wanted(int proofEpoch, boolean takesUnconfirmed, boolean needsTerms) {
            this(proofEpoch, takesUnconfirmed, needsTerms, 0, LONG_AGO);
        }

        static Wanted provenSince(int epoch) {
            return new Wanted(epoch, false, false);
        }
    }

    /** The ID alone would not do. A second governance log can give it to a rival's topic too, whose key would then seal this one's messages. */
    private record NameAndId(String name, int firstPartition) {
        static NameAndId of(TopicLayout topic) {
            return new NameAndId(topic.name(), topic.firstPartition());
        }
    }

    public final GovernanceReader governance;
    public final DenialChecker denials;
    public final KeyHolder keyHolder;
    public final GrowthWatch growth;
    public final PublishClearance publishing;

    private final Scheduler scheduler;
    private final TrustedRoster trusted;
    private final AppId app;
    private final Routes routes;
    private final ReceiptFactory receipts;
    private final PlacementFetcher placements;
    private final Map<String, TopicLayout> used = new HashMap<>(2);
    private final Set<Placement> everUsed = new HashSet<>(2);
    /** The first partitions of topics that a recovery has lost. A new topic may take such a one's name, so that is looked up again. */
    private final Set<Integer> lost = new HashSet<>(0);

    /** By its first partition, the last recovery as of which a quorum has shown a topic not to be lost. */
    private final Map<Integer, Integer> confirmed = new HashMap<>(2);

    /** Of the encrypted topics in use. */
    private final Map<NameAndId, KeyWatch> keyWatches = new HashMap<>(0);

    private final Map<NameAndId, KeyWatch> unconfirmedWatches = new HashMap<>(0);

    private final LostDecisionsCheck lossCheck;

    /** By topic. One that has rung is under way. */
    private final Map<String, Scheduler.Alarm> renewals = new HashMap<>(0);

    private final Map<Integer, GovernanceReader> followers = new TreeMap<>();
    /** The following group that is asked first: drawn at random, and then the last that has helped. 0 until it is drawn. */
    private int firstFollower;

    private long missedAQuorumAtMicros = LONG_AGO;
    private int revision;
    private boolean isClosed;

    public TopicDirectory(Scheduler scheduler, TrustedRoster trusted, AppId app, Routes routes, KeyHolder keyHolder) {
        this.keyHolder = keyHolder;
        this.scheduler = scheduler;
        this.trusted = trusted;
        this.app = app;
        this.routes = routes;
        this.governance = newReader(GroupTree.ROOT);
        this.denials = new DenialChecker(app, governance, this::follower, this::onLost);
        this.lossCheck = new LostDecisionsCheck(scheduler, trusted, routes.main(GroupTree.ROOT), this::learnKept);
        this.receipts = new ReceiptFactory(trusted);
        this.placements = new PlacementFetcher(scheduler, trusted);
        this.growth = new GrowthWatch(scheduler, trusted, this, routes.contact);
        this.publishing = new PublishClearance(
                scheduler, this, trusted.roster().asFounded().groups().size());
        routes.whenGrown(growth::onNotice);
    }

    /** It changes whenever a topic in use grows or is lost. */
    public int revision() {
        return revision;
    }

    /** The topic with all the partitions that the client has learnt of since. */
    public TopicLayout grown(TopicLayout topic) {
        TopicLayout latest = used.get(topic.name());
        return latest != null && latest.partitionCount() > topic.partitionCount() && latest.startsWith(topic)
                ? topic.withPlacements(latest.placements())
                : topic;
    }

    Set<String> namesInUse() {
        return used.keySet();
    }

    /** Takes verified proofs of all a topic's placements, unless they are not what the one in use has grown into. */
    boolean grow(List<PlacementProof> proofs) {
        TopicLayout shown = layoutOf(proofs);
        TopicLayout known = used.get(shown.name());
        if (known == null || isLost(known) || !shown.startsWith(known)) {
            return false;
        }
        proofs.forEach(receipts::learn);
        use(known.withPlacements(shown.placements()));
        return true;
    }

    private static TopicLayout layoutOf(List<PlacementProof> proofs) {
        return new TopicLayout.Bare(
                proofs.stream().map(PlacementProof::placement).toList());
    }

    /** Reads the governance log until the topic has a placement above this ID, or a quorum has shown that it has none. */
    void findGrowth(String name, int afterPartition, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
        if (isClosed) {
            scheduler.later(() -> failed.accept(ClientException.closed()));
        } else {
            new Search(
                            name,
                            routes.requestDeadline(),
                            new Wanted(0, false, true, afterPartition, LONG_AGO),
                            found,
                            failed)
                    .start();
        }
    }

    public @Nullable TopicLayout known(String name) {
        return used.get(name);
    }

    /** Null unless {@link #findKept} would answer without asking anybody. */
    public @Nullable TopicLayout knownToBeKept(String name) {
        TopicLayout topic = known(name, 0);
        return topic != null && isConfirmed(topic) ? topic : null;
    }

    private boolean isConfirmed(TopicLayout topic) {
        return wasConfirmed(topic) && !lossCheck.isOutdated();
    }

    /** Whether a quorum has shown it not to be lost, as of the last proven recovery. A liar cannot undo that by naming a later one. */
    boolean wasConfirmed(TopicLayout topic) {
        return confirmed.getOrDefault(topic.firstPartition(), -1) == lossCheck.recovery();
    }

    /** The last recovery of group 0 before the checkpoint that proves a topic which {@link #find} has found, or 0. */
    long recoveryOfItsProof(TopicLayout topic) {
        PlacementProof proof = receipts.proofOf(topic.firstPartition());
        return proof == null ? 0 : proof.checkpoint().batch().recovery();
    }

    /** For an encrypted topic that {@link #find} has found. */
    public KeyWatch keysOf(TopicLayout topic) {
        KeyWatch watch = keyWatches.get(NameAndId.of(topic));
        return watch != null ? watch : Objects.requireNonNull(unconfirmedWatches.get(NameAndId.of(topic)));
    }

    /** Whether it is an encrypted topic that takes messages again once its owner has stated the readers. */
    public boolean awaitsItsOwner(String name) {
        TopicLayout topic = known(name, 0);
        return topic != null && topic.isEncrypted() && keysOf(topic).keys().awaitsItsOwner();
    }

    /** The client has changed a topic's keys itself. */
    public void learnKeys(Catalog catalog) {
        keyWatches.values().forEach(watch -> watch.learn(catalog));
    }

    public boolean isLost(TopicLayout topic) {
        return !lost.isEmpty() && lost.contains(topic.firstPartition());
    }

    /** True for a topic that {@link #findKept} took from an unconfirmed log, until {@link #find} has found the same. */
    public boolean isUnconfirmed(TopicLayout topic) {
        return !everUsed.containsAll(topic.placements());
    }

    /** A topic that has lost only a growth is found again without that. */
    void onLost(int partition) {
        revision++;
        used.values().stream()
                .filter(topic -> topic.indexOf(partition) >= 0)
                .forEach(topic -> lost.add(topic.firstPartition()));
    }

    private @Nullable TopicLayout known(String name, int proofEpoch) {
        TopicLayout topic = used.get(name);
        if (topic == null || isLost(topic)) {
            return null;
        }
        for (Placement placement : topic.placements()) {
            PlacementProof proof = receipts.proofOf(placement.firstPartition());
            if (proof == null || proof.epoch() < proofEpoch) {
                return null;
            }
        }
        return topic;
    }

    /**
     * P10: waits for the checkpoint that places the topic, because until then its partition IDs may be a lost topic's. Calls back
     * at the end of a turn, never from within this call.
     */
    public void find(String name, long deadlineMicros, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
        findProven(name, deadlineMicros, Wanted.provenSince(0), found, failed);
    }

    /**
     * Like {@link #find}, but not a topic that a recovery has lost, if a quorum of group 0 answers. Otherwise the topic is found
     * all the same (P5), and may be one that {@link #isUnconfirmed}.
     */
    public void findKept(
            String name, long deadlineMicros, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
        findKept(name, deadlineMicros, Wanted.FOR_READING, found, failed);
    }

    /** Like {@link #findKept}, but the topic is never unconfirmed. If only group 0 can confirm it, that is asked even in an outage. */
    void findForPublishing(
            TopicLayout shown, boolean needsGroupZero, Consumer<TopicLayout> found, Consumer<ClientException> failed) {
        if (needsGroupZero) {
            lossCheck.forgetOutage();
        }
        findKept(shown.name(), Scheduler.NEVER, Wanted.provenSince(0), found, failed);
    }

    /** Like {@link #findKept}, with the terms that the topic had when the client last found it. Only a replay of the governance log shows those. */
    public void describe(String name, long deadlineMicros, Consumer<Topic> found, Consumer<ClientException> failed) {
        findKept(name, deadlineMicros, new Wanted(0, true, true), topic -> found.accept((Topic) topic), failed);
    }

    /** Like {@link #describe}, but it reads the governance log on first, to the end that a quorum shows if one answers. */
    public void describeAfresh(
            String name, long deadlineMicros, Consumer<Topic> found, Consumer<ClientException> failed) {
        findKept(
                name,
                deadlineMicros,
                new Wanted(0, true, true, 0, scheduler.now()),
                topic -> found.accept((Topic) topic),
                failed);
    }

    private void findKept(
            String name,
            long deadlineMicros,
            Wanted wanted,
            Consumer<TopicLayout> found,
            Consumer<ClientException> failed) {
        findProven(
                name,
                deadlineMicros,
                wanted,
                topic -> {
                    if (isUnconfirmed(topic) || isConfirmed(topic)) {
                        found.accept(topic);
                    } else {
                        confirm(topic, deadlineMicros, wanted, found, failed);
                    }
                },
                failed);
    }

    private void confirm(
            TopicLayout shown,
            long deadlineMicros,
            Wanted wanted,
            Consumer<TopicLayout> found,
            Consumer<ClientException> failed) {
        lossCheck.run(isSure -> {
            int recovery = lossCheck.recovery();
            Consumer<TopicLayout> onKept = topic -> {
                if (topic.firstPartition() != shown.firstPartition()) {
                    lost.add(shown.firstPartition());
                    revision++;
                }
                if (isSure) {
                    confirmed.put(topic.firstPartition(), recovery);
                }
                found.accept(topic);
            };
            if (isClosed) {
                failed.accept(ClientException.closed());
            } else if (lossCheck.recovery() == 0) {
                onKept.accept(shown);
            } else {
                // Every reader now refuses the lost branch, and starts again if it has read that.
                new Search(
                                shown.name(),
                                deadlineMicros,
                                new Wanted(0, false, wanted.needsTerms, 0, wanted.readSinceMicros),
                                onKept,
                                failed)
                        .start();
            }
        });
    }

    private void learnKept() {

        governance.learnKept();
        followers.values().forEach(follower -> follower.learnKept());
    }

    private void findProven(
            String name,
            long deadlineMicros,
            Wanted wanted,
            Consumer<TopicLayout> found,
            Consumer<ClientException> failed) {
        TopicLayout known = known(name, wanted.proofEpoch);
        if (known != null && wanted.readSinceMicros == LONG_AGO && (known instanceof Topic || !wanted.needsTerms)) {
            scheduler.later(() -> found.accept(known));
        } else {
            new Search(name, deadlineMicros, wanted, found, failed).start();
        }
    }

    /** Like {@link #findKept}, for one partition and within the time that a request may take. Its topic is never unconfirmed. */
    public void locate(TopicPartition name, Consumer<Place> found, Consumer<ClientException> failed) {
        int index = name.partition();
        Consumer<TopicLayout> place =
                topic -> found.accept(new Place(name, topic.partitionId(index), topic.groupOf(index)));
        findKept(
                name.topic(),
                routes.requestDeadline(),
                Wanted.provenSince(0),
                shown -> {
                    TopicLayout topic = grown(shown);
                    if (index < topic.partitionCount()) {
                        place.accept(topic);
                    } else {
                        growth.awaitPartition(name.topic(), index, place, failed);
                    }
                },
                failed);
    }

    /** Finds the proof of a partition's topic and group, under the present keys of group 0. */
    public void provePlacement(Place place, Consumer<PlacementProof> found, Consumer<ClientException> failed) {
        findProven(
                place.name.topic(),
                routes.requestDeadline(),
                Wanted.provenSince(receipts.lastRekeying()),
                topic -> found.accept(Objects.requireNonNull(receipts.proofOf(place.partition))),
                failed);
    }

    /** For a record of a topic that {@link #find} has found. */
    public Receipt receiptFor(LoggedRecord logged) {
        if (receipts.lastRekeying() > 0) {
            renewIfOld(Objects.requireNonNull(receipts.proofOf(logged.batch().partition())));
        }
        return receipts.make(logged);
    }

    /**
     * Otherwise a publisher that ran for long enough would hand out receipts that are not conclusive. Nothing waits for the
     * new proof, because group 0 may be down and the old one is conclusive until f + 1 keys have changed.
     *
     * <p>All publishers hear of a change at once, and before the new checkpoint has reached every group. Each would then open a connection
     * and replay the governance log. So they take their time, if the proof would outlast another change.
     */
    private void renewIfOld(PlacementProof proof) {
        if (proof.epoch() >= receipts.lastRekeying()) {
            return;
        }
        Scheduler.Alarm renewal = renewals.computeIfAbsent(proof.placement().topic(), topic -> {
            Scheduler.Alarm alarm = scheduler.alarm(() -> renew(topic));
            alarm.setIn(scheduler.random().nextLong(SLOW_RETRY_MICROS, RENEWAL_MICROS));
            return alarm;
        });
        if (renewal.isSet() && !receipts.outlastsAnotherChange(proof)) {
            renewal.setIn(0);
        }
    }

    private void renew(String topic) {
        findProven(
                topic,
                routes.requestDeadline(),
                Wanted.provenSince(receipts.lastRekeying()),
                renewed -> renewals.remove(topic),
                error -> renewals.remove(topic));
    }

    /** One look-up. A following group may lag, so only its "yes" counts. Whichever group first has an answer ends it. */
    private final class Search {
        private final String name;
        private final int proofEpoch;
        private final long readSinceMicros;
        private final long deadlineMicros;
        private final boolean isLayoutEnough;
        private final @Nullable Consumer<Catalog> ifUnconfirmed;
        private final Consumer<TopicLayout> found;
        private final Consumer<ClientException> failed;
        private final Scheduler.Alarm headStart = scheduler.alarm(this::askRoot);
        private final Scheduler.Alarm nextFollower = scheduler.alarm(this::askNextFollower);
        private int afterPartition;
        private int lastFollower;
        private boolean hasAskedAny;
        private boolean hasAskedRoot;
        private boolean isOver;

        Search(
                String name,
                long deadlineMicros,
                Wanted wanted,
                Consumer<TopicLayout> found,
                Consumer<ClientException> failed) {
            this.name = name;
            this.proofEpoch = wanted.proofEpoch;
            this.readSinceMicros = wanted.readSinceMicros;
            this.afterPartition = wanted.afterPartition;
            this.deadlineMicros = deadlineMicros;
            this.ifUnconfirmed = wanted.takesUnconfirmed ? catalog -> conclude(catalog, true) : null;
            TopicLayout before = used.get(name);
            this.isLayoutEnough = !wanted.needsTerms
                    && keyHolder.expectationOf(name).isEmpty()
                    && (before == null
                            || (!before.isEncrypted() && before.placements().size() == 1));
            this.found = found;
            this.failed = failed;
        }

        void start() {
            if (!Names.isValid(name)) {
                // A node would close the connection over such a question.
                scheduler.later(() -> fail(new ClientException(
                        Failure.NO_SUCH_TOPIC,
                        "There is no topic '" + name + "', because a name must be 1 to " + Names.MAX_LENGTH
                                + " letters, digits, '.', '_' or '-'.")));
            } else if (readSinceMicros != LONG_AGO && scheduler.now() - missedAQuorumAtMicros > TIMEOUT_MICROS) {
                readToTheEnd();
            } else {
                askAnyMember();
            }
        }

        /** One member may lag or lie, and so show old terms. P5: its word will do while no quorum of group 0 answers. */
        private void readToTheEnd() {
            Scheduler.Alarm makeDo = scheduler.alarm(() -> {
                missedAQuorumAtMicros = scheduler.now();
                askAnyMember();
            });
            if (trusted.roster().groups().size() > 1) {
                makeDo.setIn(SLOW_RETRY_MICROS);
            }
            governance.await(
                    catalog -> isOver,
                    Assurance.BEST_EFFORT,
                    deadlineMicros,
                    (catalog, isConfirmed) -> {
                        makeDo.cancel();
                        missedAQuorumAtMicros = isConfirmed ? LONG_AGO : scheduler.now();
                        if (!conclude(catalog)) {
                            askAnyMember();
                        }
                    },
                    unconfirmed -> askAnyMember(),
                    this::fail);
        }

        private void askAnyMember() {
            if (isOver || hasAskedAny) {
                return;
            }
            hasAskedAny = true;
            if (trusted.roster().groups().size() == 1) {
                askRoot();
            } else {
                askFollower();
            }
        }

        private void askFollower() {
            // The group first asked has this long to itself.
            headStart.setIn(SLOW_RETRY_MICROS);
            nextFollower.setIn(2 * SLOW_RETRY_MICROS);

            follower()
                    .await(
                            goalIn(follower()),
                            Assurance.ONE_MEMBER,
                            deadlineMicros,
                            shortcutIn(firstFollower),
                            (catalog, isConfirmed) -> {
                                if (!conclude(catalog)) {
                                    askBoth();
                                }
                            },
                            ifUnconfirmed,
                            this::fail);
        }

        /** Both groups may be down, and any other has the proof. One further group is asked at a time, each in turn. */
        private void askNextFollower() {
            int count = trusted.roster().groups().size() - 1;
            int group = (lastFollower == 0 ? firstFollower : lastFollower) % count + 1;
            lastFollower = group;
            if (count == 1) {
                return;
            }
            nextFollower.setIn(group == firstFollower ? 0 : TIMEOUT_MICROS);
            if (group != firstFollower) {
                follower(group)
                        .await(
                                goalIn(follower(group)),
                                Assurance.NONE,
                                scheduler.now() + TIMEOUT_MICROS,
                                (catalog, isConfirmed) -> {
                                    firstFollower = isOver ? firstFollower : group;
                                    conclude(catalog);
                                },
                                ifUnconfirmed,
                                error -> {});
            }
        }

        /** The follower is still listened to, because group 0 may be down. */
        private void askBoth() {
            if (!isOver) {
                askRoot();

                follower()
                        .await(
                                goalIn(follower()),
                                Assurance.NONE,
                                deadlineMicros,
                                (catalog, isConfirmed) -> conclude(catalog),
                                ifUnconfirmed,
                                this::fail);
            }
        }

        void askRoot() {
            if (!hasAskedRoot) {
                hasAskedRoot = true;
                askRoot(Assurance.QUORUM);
            }
        }

        private void askRoot(Assurance assurance) {
            governance.await(
                    goalIn(governance),
                    assurance,
                    deadlineMicros,
                    assurance == Assurance.QUORUM ? shortcutIn(GroupTree.ROOT) : null,
                    (catalog, isConfirmed) -> {
                        afterPartition = 0;
                        if (catalog.topic(name).isEmpty()) {
                            fail(missing(name, catalog));
                        } else if (!conclude(catalog)) {
                            // The topic exists, so its checkpoint is due.
                            askRoot(Assurance.NONE);
                        }
                    },
                    ifUnconfirmed,
                    this::fail);
        }

        /** An encrypted topic's keys are in the governance log, so that is replayed all the same. */
        private GovernanceReader.@Nullable Shortcut shortcutIn(int group) {
            if (!isLayoutEnough) {
                return null;
            }
            return (link, whenDone) ->
                    placements.fetch(link, name, group == GroupTree.ROOT ? link.recovery() : 0, proofs -> {
                        TopicLayout topic = layoutOf(proofs);
                        if (!proofs.isEmpty()
                                && proofs.get(0).epoch() >= proofEpoch
                                && !topic.isEncrypted()
                                && !isLost(topic)
                                && end()) {
                            proofs.forEach(receipts::learn);
                            found.accept(use(grown(topic)));
                        }
                        whenDone.run();
                    });
        }

        private Predicate<Catalog> goalIn(GovernanceReader reader) {
            return catalog -> isOver || (reader.hasReadSince(readSinceMicros) && isAnsweredBy(catalog));
        }

        private boolean isAnsweredBy(Catalog catalog) {
            return isOver
                    || catalog.topic(name)
                            .filter(topic -> topic.lastPlacement().firstPartition() > afterPartition)
                            .filter(topic -> catalog.placements()
                                    .canProve(topic.lastPlacement().firstPartition(), proofEpoch))
                            // The client takes no added group from an unconfirmed log.
                            .filter(topic -> topic.groups().stream()
                                    .allMatch(group ->
                                            group < trusted.roster().groups().size()))
                            .isPresent();
        }

        /** Returns false if the look-up goes on. */
        private boolean conclude(Catalog catalog) {
            return conclude(catalog, false);
        }

        private boolean conclude(Catalog catalog, boolean isUnconfirmed) {
            if (isAnsweredBy(catalog) && end()) {
                Topic topic = catalog.topic(name).orElseThrow();
                String objection = objectionTo(topic);
                if (objection == null) {
                    if (isUnconfirmed) {
                        useUnconfirmed(topic, catalog);
                    }
                    found.accept(isUnconfirmed ? topic : use(topic, catalog));

                } else {
                    failed.accept(new ClientException(
                            Failure.NO_KEY,
                            "The topic " + name + " is "
                                    + (topic.isEncrypted() ? "owned by " + topic.creator() : "not encrypted") + ", but "
                                    + objection + ". So it was not used."));
                }
            }
            return isOver;
        }

        private void fail(ClientException error) {
            if (end()) {
                failed.accept(error);
            }
        }

        private boolean end() {
            boolean isFirst = !isOver;
            isOver = true;
            headStart.cancel();
            nextFollower.cancel();
            return isFirst;
        }
    }

    /** Why a message that is meant to be secret could leak through this topic, or null. */
    private @Nullable String objectionTo(Topic topic) {
        SecretTopics expected = keyHolder.expectationOf(topic.name()).orElse(null);
        if (expected != null && !expected.describes(topic)) {
            return expected.demand();
        }
        return used.get(topic.name()) instanceof Topic before
                        && before.isEncrypted()
                        && !new SecretTopics(before.name(), before.creator()).describes(topic)
                ? "its name was that of an encrypted topic of " + before.creator() + ", which a recovery has lost"
                : null;
    }

    Route routeTo(int group) {
        return routes.main(group);
    }

    private GovernanceReader newReader(int group) {
        return new GovernanceReader(
                scheduler, trusted, app, routes.main(group), routes.main(GroupTree.ROOT).rosterCheck);
    }

    private GovernanceReader follower() {
        if (firstFollower == 0) {
            firstFollower =
                    scheduler.random().nextInt(1, trusted.roster().groups().size());
        }
        return follower(firstFollower);
    }

    /** A publisher that seals must follow the governance log for as long as it runs. */
    void keepCatalogs() {
        governance.keepCatalog();
        followers.values().forEach(GovernanceReader::keepCatalog);
    }

    GovernanceReader follower(int group) {
        return followers.computeIfAbsent(group, ignored -> {
            var reader = newReader(group);
            reader.learnKept();
            return reader;
        });
    }

    /** Remembers a topic of the verified catalog, with the proof that its receipts need. */
    private TopicLayout use(Topic topic, Catalog catalog) {
        receipts.learn(topic, catalog);
        if (topic.isEncrypted()) {
            keyWatches
                    .computeIfAbsent(NameAndId.of(topic), any -> new KeyWatch(scheduler, this, topic, catalog, false))
                    .learn(catalog);
        }
        // A copy of the log that lags takes no partition away. One that shows a growth to be lost does.
        TopicLayout grown = grown(topic);
        return use(isLost(grown) || hasLostItsLastPlacement(grown, catalog) ? topic : grown);
    }

    /** The log shows a loss only once it has gone on after the recovery. The recovery's own bases show it at once. But a growth may be kept although its proof is not, so only a log that has reached the base can tell. */
    private boolean hasLostItsLastPlacement(TopicLayout topic, Catalog catalog) {
        int partition = topic.lastPlacement().firstPartition();
        PlacementProof proof = receipts.proofOf(partition);
        KeptHead kept = trusted.keptOf(Catalog.GOVERNANCE_PARTITION);
        return catalog.isLost(partition)
                || (proof != null
                        && kept != null
                        && (kept.line().isEmpty()
                                || catalog.head().height() >= kept.line().get(0).height())
                        && trusted.mayBeLost(proof.checkpoint().batch().certificate()));
    }

    private TopicLayout use(TopicLayout topic) {
        TopicLayout before = used.put(topic.name(), topic);
        everUsed.addAll(topic.placements());
        lost.remove(topic.firstPartition());
        trusted.learnHosts(topic);
        if (before == null || !before.placements().equals(topic.placements())) {
            revision++;
            growth.onLayout(topic, before != null && topic.startsWith(before));
        }
        return topic;
    }

    /** P5: only the owner can sign a grant, so a reader may take keys from a log that may be forged. A publisher never does. */
    private void useUnconfirmed(Topic topic, Catalog catalog) {
        trusted.learnUnconfirmedHosts(topic);
        if (topic.isEncrypted()) {
            unconfirmedWatches.put(NameAndId.of(topic), new KeyWatch(scheduler, this, topic, catalog, true));
        }
    }

    private ClientException missing(String name, Catalog catalog) {
        if (app.isGuest()) {
            String member = trusted.memberName(app.member());
            return new ClientException(
                    Failure.NO_SUCH_TOPIC,
                    "There is no topic '" + name + "' that the guest " + member + "/" + app.name() + " may use. "
                            + GuestRights.howToGet(member));
        }
        Topic deleted = catalog.everCreated(name).orElse(null);
        if (deleted != null) {
            return new ClientException(Failure.NO_SUCH_TOPIC, DenialChecker.deleted(deleted));
        }
        String who = trusted.members.isHomeOnly() ? trusted.memberName(trusted.members.home()) : "a quorum of members";
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "There is no topic '" + name + "', according to " + who + ". Check the name, or create it first."
                        + (lossCheck.recovery() > 0 ? " If it once existed, a recovery has lost it." : ""));
    }

    public static ClientException noSuchPartition(TopicLayout topic, int partition) {
        return new ClientException(
                Failure.NO_SUCH_TOPIC,
                "Topic '" + topic.name() + "' has no partition " + partition + ". Its partitions are 0 to "
                        + (topic.partitionCount() - 1) + ".");
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void close() {
        isClosed = true;
        renewals.values().forEach(Scheduler.Alarm::cancel);
        denials.close();
        governance.failAll(ClientException.closed());
        followers.values().forEach(follower -> follower.failAll(ClientException.closed()));
    }
}
