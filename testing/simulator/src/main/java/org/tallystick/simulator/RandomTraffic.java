package org.tallystick.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.lies.Dice;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.ExpiringIdApp;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.app.PublisherApp;
import org.tallystick.simulator.lie.SimulatedRogueApps;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** Random applications: their topics, their messages, and a publisher that cheats. */
final class RandomTraffic {
    private final SimulatedExchange exchange;
    private final World world;
    private final Dice dice;
    private final List<Topic> topics = new ArrayList<>();
    private final List<PublisherApp> publishers = new ArrayList<>();
    private final List<ExpiringIdApp> expiring = new ArrayList<>();
    private final Map<String, Integer> countsAskedFor = new HashMap<>();
    private final int members;
    private final int largestBurst;
    private final int largestPaddingBytes;
    private final double hugeChance;
    private int topicsAskedFor;
    private int topicsGivenUp;
    private boolean hasRegisters;
    private @Nullable Topic bulkTopic;
    private int messages;
    private boolean isAddingGroups;
    private boolean hasBulk;
    private boolean isGrowing;

    RandomTraffic(SimulatedExchange exchange) {
        this.exchange = exchange;
        world = exchange.context().world();
        dice = world.dice();
        members = exchange.context().founders().size();
        largestBurst = dice.oneOf(List.of(1, 4, 12));
        largestPaddingBytes = dice.oneOf(List.of(2, 200, 6_000));
        hugeChance = dice.chance(0.01) ? 0.05 : 0;
        addPublishers();
    }

    private void addPublishers() {
        for (int i = dice.nextInt(1, 5); i > 0; i--) {
            publishers.add(exchange.publisherAt(anyHome(), dice.chance(0.7)));
        }
    }

    /** After a recovery that has lost decisions, new apps use the topics that are left, and a new one. */
    void startAfresh() {
        exchange.dismissApps();
        topics.removeIf(topic -> exchange.context()
                .checker()
                .placedTopic(topic.name())
                .filter(kept -> kept.firstPartition() == topic.firstPartition())
                .isEmpty());
        topics.replaceAll(topic -> topic.withPlacements(exchange.context()
                .checker()
                .placedTopic(topic.name())
                .orElseThrow()
                .placements()));
        isGrowing = false;
        topicsGivenUp = topicsAskedFor - topics.size();
        publishers.clear();
        addPublishers();
        if (hasRegisters) {
            addRegisters();
        }
        if (!expiring.isEmpty()) {
            expiring.clear();
            addExpiringIds();
        }
        topics.forEach(topic -> exchange.subscriberAt(anyHome(), topic));
        addTopic();
    }

    void addExpiringIds() {
        expiring.add(exchange.expiringIdsAt(anyHome(), ExpiringIdApp.Kind.PATIENT));
        for (int i = dice.nextInt(1, 4); i > 0; i--) {
            expiring.add(exchange.expiringIdsAt(anyHome(), dice.oneOf(List.of(ExpiringIdApp.Kind.values()))));
        }
    }

    void addRegisters() {
        hasRegisters = true;
        publishers.forEach(exchange::readBackFrom);
    }

    boolean hasLargeMessages() {
        return hasBulk || hugeChance > 0;
    }

    void addTopic() {
        int partitions = dice.oneOf(List.of(1, 1, 2, 3, members, members + 2));
        var command = new CreateTopic(
                        "topic-" + topicsAskedFor++, partitions, drawRetention(), dice.chance(0.15), drawSpread())
                .with(Access.OPEN);
        exchange.createTopic(command, anyHome(), topic -> {
            topics.add(topic);
            for (int i = dice.nextInt(1, 3); i > 0; i--) {
                exchange.subscriberAt(anyHome(), topic);
            }
        });
    }

    /** A topic in which every member leads a partition in every group. An app of that member publishes to all as soon as it can. */
    void addTopicInHaste(int member, Runnable whenPublished) {
        int home = exchange.context().keyring().homes().contains(member) ? member : anyHome();
        int groups = exchange.context().checker().groupsInLog();
        var command = new CreateTopic("topic-" + topicsAskedFor++, members * groups, drawRetention(), false, groups)
                .with(Access.OPEN);
        PublisherApp publisher = exchange.publisherAt(home, true);
        exchange.createTopic(command, home, topic -> {
            topics.add(topic);
            IntStream.range(0, topic.partitionCount()).forEach(index -> publish(publisher, topic, index));
            whenPublished.run();
        });
    }

    /** A topic in which every member leads a few partitions, with publishers enough to fill all of their pipelines. */
    void addBulk() {
        hasBulk = true;
        var command = new CreateTopic("topic-" + topicsAskedFor++, 2 * members, Retention.DEFAULT, false, 1)
                .with(Access.OPEN);
        exchange.createTopic(command, anyHome(), topic -> {
            topics.add(topic);
            bulkTopic = topic;
        });
    }

    private void publishInBulk(Topic topic) {
        for (int home : topics.contains(topic) ? exchange.context().members() : List.<Integer>of()) {
            PublisherApp publisher = exchange.publisherAt(home, true);
            for (int i = dice.nextInt(3, 7); i > 0; i--) {
                int paddingBytes = dice.nextBoolean() ? Limits.MIB : dice.nextInt(Limits.MIB / 2, Limits.MIB);
                publisher.publish(topic, dice.nextInt(topic.partitionCount()), "m" + messages++, paddingBytes);
            }
        }
    }

    /** The first topic stays in one group, so that one machine alone can serve all of it. */
    private int drawSpread() {
        int groups = exchange.groups().size();
        return groups == 1 || topics.isEmpty() ? 1 : dice.nextInt(1, groups + 1);
    }

    void growAny() {
        if (!topics.isEmpty()) {
            Topic chosen = dice.oneOf(topics);
            grow(chosen, !chosen.equals(topics.getFirst()), grown -> {
                topics.replaceAll(
                        topic -> topic.name().equals(grown.name()) ? topic.withPlacements(grown.placements()) : topic);
                IntStream.range(chosen.partitionCount(), grown.partitionCount())
                        .forEach(index -> publishAsAnybody(grown, index));
            });
        }
    }

    /** A count is never asked for twice, since a recovery may have kept a growth that nobody waits for any more. */
    void grow(Topic topic, boolean maySpread, Consumer<Topic> whenGrown) {
        if (isGrowing) {
            return;
        }
        isGrowing = true;
        int count = countsAskedFor.getOrDefault(topic.name(), topic.partitionCount()) + dice.nextInt(1, 4);
        countsAskedFor.put(topic.name(), count);
        List<Integer> all = IntStream.range(0, exchange.context().checker().groupsInLog())
                .boxed()
                .toList();
        var command = new GrowTopic(topic.name(), count, maySpread ? dice.someOf(all, 0.5) : List.of());
        exchange.growTopic(command, anyHome(), grown -> {
            world.record(Milestone.TOPIC_GROWN, grown.name());
            isGrowing = false;
            whenGrown.accept(grown);
        });
    }

    /** Adds each group that has a charter, one after another, and a topic after each. */
    void addGroupsFrom(int group) {
        if (group < exchange.groups().size()) {
            isAddingGroups = true;
            exchange.addGroup(group, anyHome(), () -> {
                isAddingGroups = false;
                addTopic();
                addGroupsFrom(group + 1);
            });
        }
    }

    private Retention drawRetention() {
        long millis = dice.anyScale(1_000, 8_000);
        long bytes = dice.anyScale(Limits.KIB, 64 * Limits.KIB);
        return dice.oneOf(List.of(
                Retention.DEFAULT,
                Retention.DEFAULT,
                new Retention(millis, Retention.UNLIMITED),
                new Retention(Retention.UNLIMITED, bytes),
                new Retention(millis, bytes)));
    }

    /** New apps of that member read everything, and some publishers start again. */
    void revisitAt(int home) {
        topics.stream()
                .filter(_ -> exchange.context().members().contains(home))
                .forEach(topic -> exchange.subscriberAt(home, topic));
        dice.someOf(publishers, 0.5).forEach(PublisherApp::restart);
    }

    /** The apps of a member that is new, or may leave, publish and read all that came before. */
    void welcome(int member) {
        if (!exchange.context().members().contains(member)) {
            return;
        }
        publishers.add(exchange.publisherAt(member, dice.nextBoolean()));
        dice.someOf(topics, 0.5).forEach(topic -> exchange.subscriberAt(member, topic));
    }

    void dismiss(int member) {
        publishers.removeIf(publisher -> publisher.id().member() == member);
    }

    List<Topic> topics() {
        return topics;
    }

    boolean hasAllTopics() {
        return topics.size() + topicsGivenUp == topicsAskedFor && !isAddingGroups && !isGrowing;
    }

    /** Bursts are spread over a few round trips, so that several batches are in flight at once. */
    void flow(long durationMicros, BooleanSupplier goesOn) {
        Topic bulk = bulkTopic;
        if (bulk != null) {
            world.after(dice.nextLong(durationMicros / 10), () -> publishInBulk(bulk));
        }
        long bursts = dice.anyScale(10, 240 / (1 + largestBurst / 3));
        world.repeat(durationMicros / bursts, goesOn, () -> burst(anyPartition()));
        if (dice.chance(0.3)) {
            world.repeat(World.SECOND, goesOn, () -> dice.oneOf(publishers).resendAnOldMessage());
        }
        if (dice.chance(0.3)) {
            world.repeat(
                    World.SECOND,
                    goesOn,
                    () -> anyPartition()
                            .ifPresent(partition -> dice.oneOf(publishers)
                                    .askForSequence(topicOf(partition), partition.partition(), _ -> {})));
        }
        if (dice.chance(0.3)) {
            world.repeat(
                    World.SECOND,
                    goesOn,
                    () -> anyPartition()
                            .ifPresent(partition ->
                                    exchange.browseAt(anyHome(), topicOf(partition), partition.partition())));
        }
        if (dice.chance(0.2)) {
            world.repeat(World.SECOND / 2, goesOn, this::cheat);
        }
        if (dice.chance(0.25)) {
            world.after(dice.nextLong(durationMicros), this::addTopic);
        }
        if (exchange.groups().size() > 1) {
            world.after(dice.nextLong(durationMicros), this::addTopic);
            world.after(
                    dice.nextLong(durationMicros),
                    () -> addGroupsFrom(exchange.context().founders().roster().foundingGroups()));
        }
    }

    private Optional<TopicPartition> anyPartition() {
        return topics.isEmpty()
                ? Optional.empty()
                : Optional.of(dice.oneOf(topics))
                        .map(topic -> new TopicPartition(topic.name(), dice.nextInt(topic.partitionCount())));
    }

    void burst() {
        burst(anyPartition());
    }

    private void burst(Optional<TopicPartition> favourite) {
        long gapMicros = dice.anyScale(20, 5 * World.MILLISECOND);
        for (int i = dice.nextInt(largestBurst); i >= 0; i--) {
            long delayMicros = i * gapMicros;
            (dice.chance(0.7) ? favourite : anyPartition())
                    .ifPresent(partition -> world.after(
                            delayMicros,
                            () -> find(partition).ifPresent(topic -> publishAsAnybody(topic, partition.partition()))));
        }
    }

    private Topic topicOf(TopicPartition partition) {
        return find(partition).orElseThrow();
    }

    /** Empty if a recovery has lost it. */
    private Optional<Topic> find(TopicPartition partition) {
        return topics.stream()
                .filter(topic -> topic.name().equals(partition.topic()))
                .findFirst();
    }

    void publishEverywhere() {
        for (Topic topic : topics) {
            for (int index = 0; index < topic.partitionCount(); index++) {
                publishAsAnybody(topic, index);
            }
        }
    }

    private void publishAsAnybody(Topic topic, int index) {
        if (!expiring.isEmpty() && dice.chance(0.7)) {
            dice.oneOf(expiring).publish(topic, index, "m" + messages++, (int) dice.anyScale(1, largestPaddingBytes));
        } else {
            publish(dice.oneOf(publishers), topic, index);
        }
    }

    Publication publishOne() {
        return publish(dice.oneOf(publishers), topics.getFirst(), 0);
    }

    private Publication publish(PublisherApp publisher, Topic topic, int index) {
        int paddingBytes = dice.chance(hugeChance)
                ? dice.nextInt(Limits.MIB / 2, Limits.MIB + 1)
                : (int) dice.anyScale(1, largestPaddingBytes);
        return publisher.publish(topic, index, "m" + messages++, paddingBytes);
    }

    private int anyHome() {
        return exchange.context().anyHome();
    }

    private void cheat() {
        anyPartition()
                .map(partition -> topicOf(partition).partitionId(partition.partition()))
                .ifPresent(partition -> {
                    SimulatedRogueApps rogue = exchange.group(
                                    exchange.context().checker().groupOf(partition))
                            .conspiracy()
                            .rogueApps();
                    if (dice.chance(0.4)) {
                        rogue.publishUnsigned(
                                dice.nextInt(members),
                                partition,
                                dice.nextInt(members),
                                dice.someOf(exchange.context().founders().members(), 0.7));
                    } else if (dice.nextBoolean()) {
                        rogue.publishWithBadTags(partition, dice.nextInt(members));
                    } else {
                        rogue.publishTwoVersions(partition, dice.nextInt(members), dice.nextInt(members));
                    }
                });
    }
}
