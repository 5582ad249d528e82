package org.tallystick.bench.thin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.tallystick.client.ClientRuntime;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.transport.LinkLimits;
import org.tallystick.transport.LocalIdentity;
import org.tallystick.transport.RemoteIdentity;
import org.tallystick.transport.Transport;

/** Creates the topics, and shares the apps out among members and threads. */
final class ThinClients implements AutoCloseable {
    /** The busiest topics lie in all groups, as their owners would have it. */
    private static final int SPREAD_TOPICS = 8;

    /** So many subscribers share the partitions of one copy of the traffic. */
    private static final int SUBSCRIBERS_PER_COPY = 500;

    private static final int CONNECTING_AT_ONCE = 1000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private record App(ThinSource source, ClientProfile profile, Map<Integer, ThinLink> linksByGroup) {}

    private record Planned(Topic topic, double weight) {}

    final List<ThinSource> sources;

    private final ThinOptions options;
    private final ExchangeFolder folder;
    private final Roster roster;
    private final Transport transport;
    private final List<App> apps = new ArrayList<>();

    /** Never 0, since the gap to the next message is drawn by it. */
    volatile double messagesPerSecond = 1000;

    ThinClients(ThinOptions options, ExchangeFolder folder) {
        this.options = options;
        this.folder = folder;
        roster = folder.roster();
        transport = new Transport("load", options.threads);
        sources = transport.loops().stream()
                .map(loop -> new ThinSource(loop, options, roster.exchange(), () -> messagesPerSecond))
                .toList();
    }

    /** Returns the number of apps, once all have connected and the first messages are on their way. */
    int start() throws InterruptedException {
        List<Topic> topics = createTopics();
        // The other groups hear of a topic a moment after group 0.
        Thread.sleep(1000);
        addPublishers(topics);
        addSubscribers(topics);
        for (int from = 0; from < apps.size(); from += CONNECTING_AT_ONCE) {
            List<App> some = apps.subList(from, Math.min(apps.size(), from + CONNECTING_AT_ONCE));
            some.parallelStream().forEach(this::connect);
            some.forEach(app -> app.linksByGroup.values().forEach(link -> link.opened.join()));
        }
        sources.forEach(ThinSource::start);
        return apps.size();
    }

    private List<Topic> createTopics() {
        var retention = new Retention(1000 * options.retentionSeconds, Retention.UNLIMITED);
        int groups = roster.groups().size();
        var topics = new ArrayList<Topic>();
        try (var runtime = new ClientRuntime(1)) {
            for (int owner = 0; owner < options.members; owner++) {
                TallyClient client = runtime.connect(
                        folder.issue(owner, "creator"), ClientOptions.DEFAULT.withRequestTimeout(PATIENCE));
                IntStream.range(topics.size(), (owner + 1) * options.topics / options.members)
                        .mapToObj(rank -> new CreateTopic(
                                "t" + rank, options.partitions, retention, false, rank < SPREAD_TOPICS ? groups : 1))
                        .map(command -> client.createTopic(command.with(Access.OPEN)))
                        .toList()
                        .stream()
                        .map(CompletableFuture::join)
                        .forEach(creation -> topics.add(creation.topic()));
            }
        }
        return topics;
    }

    private void addPublishers(List<Topic> topics) {
        var planned = new ArrayList<Planned>();
        for (int rank = 0; rank < topics.size(); rank++) {
            for (int publisher = 1; publisher <= options.publishers(); publisher++) {
                planned.add(new Planned(topics.get(rank), Math.pow(rank + 1, -options.skew) / publisher));
            }
        }
        planned.sort(Comparator.comparingDouble(Planned::weight).reversed());
        double total = planned.stream().mapToDouble(Planned::weight).sum();
        double[] taken = new double[options.members];
        for (Planned one : planned) {
            int home = IntStream.range(0, options.members)
                    .boxed()
                    .min(Comparator.comparingDouble(member -> taken[member] / options.shareOf(member)))
                    .orElseThrow();
            taken[home] += one.weight;
            App app = addApp(Collections.min(sources, Comparator.comparingDouble(ThinSource::share)), home);
            var publisher = new ThinPublisher(
                    app.profile.credential(), apps.size(), one.topic.firstPartition(), one.weight / total);
            for (int place = 0; place < options.partitions; place++) {
                publisher.addLane(app.linksByGroup.computeIfAbsent(
                        groupOf(one.topic, place), _ -> new ThinLink(app.source.counts, publisher)));
            }
            app.source.add(publisher);
        }
    }

    private void addSubscribers(List<Topic> topics) {
        var shuffled = new ArrayList<>(topics);
        Collections.shuffle(shuffled, new Random(1));
        int partitions = options.topics * options.partitions;
        int split = Math.min(SUBSCRIBERS_PER_COPY, partitions);
        int homes = options.isAlone() ? ThinOptions.PEAK_MEMBERS : options.members;
        for (int subscriber = 0; subscriber < options.fanOut() * split; subscriber++) {
            int copy = subscriber / split;
            int part = subscriber % split;
            int home = (subscriber + copy * (homes / 2)) % homes;
            if (home == 0 || !options.isAlone()) {
                App app = addApp(sources.get((subscriber + copy) % sources.size()), home);
                for (int at = part * partitions / split; at < (part + 1) * partitions / split; at++) {
                    Topic topic = shuffled.get(at / options.partitions);
                    int place = at % options.partitions;
                    app.linksByGroup
                            .computeIfAbsent(groupOf(topic, place), _ -> new ThinLink(app.source.counts, null))
                            .reads
                            .add(new PartitionHeight(topic.firstPartition() + place, 0));
                }
            }
        }
    }

    private static int groupOf(Topic topic, int place) {
        return topic.placements().getFirst().groupOf(topic.firstPartition() + place);
    }

    private App addApp(ThinSource source, int home) {
        var id = new AppId(home, "app" + apps.size(), source.keys.publicKeys());
        var profile =
                new ClientProfile(roster, source.keys, Credential.issue(roster, folder.authority(home), id), home);
        apps.add(new App(source, profile, new HashMap<>()));
        return apps.getLast();
    }

    private void connect(App app) {
        LocalIdentity self = LocalIdentity.of(app.profile);
        app.linksByGroup.forEach((group, link) -> {
            if (link.reads.isEmpty()) {
                link.tagKeys.addAll(
                        tagKeysOf(app.source.keys, app.profile.credential().app(), group));
            }
            transport.connect(
                    app.source.loop,
                    self,
                    new RemoteIdentity.Node(group, app.profile.home()),
                    LinkLimits.CLIENT.withHandshakeTimeout(PATIENCE),
                    link);
        });
    }

    private List<TagKey> tagKeysOf(PrivateKeys keys, AppId app, int group) {
        return roster.group(group).nodes().stream()
                .map(node -> keys.agreement()
                        .agree(node.keys().agreement(), roster.exchange(), app)
                        .orElseThrow())
                .toList();
    }

    @Override
    public void close() {
        transport.close();
    }
}
