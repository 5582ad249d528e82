package org.tallystick.client.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.route.Network;
import org.tallystick.config.KeyWrapping;
import org.tallystick.config.NodeSecrets;
import org.tallystick.config.grants.KeyKeeper;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.SignedStanding;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A member that serves the true log, through filters with which a test makes it lie. */
public final class ScriptedNode {
    public interface Filter<T> {
        /** Null drops the message. */
        @Nullable
        T apply(T message);
    }

    private static final long NOTICE_MILLIS = 100;

    public final List<Session> sessions = new ArrayList<>();
    public final List<Submission> received = new ArrayList<>();
    public Filter<ToNode> hears = message -> message;
    public Filter<ToClient> says = message -> message;
    public Function<Slice, @Nullable ToClient> answersInstead = slice -> null;
    public @Nullable NodeStatus status;
    public boolean isDown;

    /** As behind a firewall, which its peers get through. */
    public boolean refusesClients;

    public boolean hasRecoverySignatures = true;
    public boolean hasItsSecret = true;
    public boolean isFrozen;
    public long clockErrorMillis;
    public int connectionsAccepted;
    public int connectionsRefused;
    public int fetches;
    public int handshakeHops;

    /** How much later than from a near member each request reaches it. */
    public long distanceMillis;

    /** How long it holds each slice before it relays it. */
    public long relayMillis;

    /** What each of its connections says is waiting at the client's end. */
    public long queuedBytes;

    private final ScriptedExchange exchange;
    private final CertifiedLog log;
    private final Map<Integer, Integer> pretendedHeights = new TreeMap<>();
    private @Nullable KeyKeeper keeper;
    private Standing standing = Standing.CURRENT;

    ScriptedNode(ScriptedExchange exchange) {
        this.exchange = exchange;
        this.log = exchange.log;
        Runnable others = log.onRecovery;
        log.onRecovery = () -> {
            others.run();
            becomes(standing);
        };
    }

    public void becomes(Standing next) {
        standing = next;
        sessions.forEach(session -> session.say(new ToClient.StandingIs(next, log.recovery())));
    }

    public SignedStanding sign(Digest challenge) {
        return log.sign(
                exchange.nodes.indexOf(this),
                challenge,
                new SignedStanding.Report(
                        standing,
                        log.recovery(),
                        exchange.latestRoster.epoch(),
                        exchange.wallMillis() + clockErrorMillis,
                        heightOf(Catalog.GOVERNANCE_PARTITION)));
    }

    /** As the real node does, by the whole log. */
    public ToClient answerWithSecret(AppId app, ToNode.KeyRequest request) {
        if (keeper == null) {
            int member = exchange.nodes.indexOf(this);
            var own = NodeSecrets.of(log.roster.exchange(), List.of(log.authority(member)), Set.of());
            keeper = new KeyKeeper(
                    log.roster,
                    log.roster.memberName(member),
                    () -> hasItsSecret ? own : NodeSecrets.NONE,
                    new SplittableRandom(member),
                    KeyWrapping::wrap);
        }
        return keeper.answer(log.catalog.keys(), app, request);
    }

    public void misses(int member) {
        sessions.stream()
                .filter(session -> session.memberInUse == member)
                .forEach(session -> session.say(new ToClient.Missed(member)));
    }

    /** Ends a freeze as a real process does, which finds in its sockets all that was sent meanwhile. */
    public void thaws() {
        isFrozen = false;
        for (Session session : sessions) {
            session.unread.forEach(session::send);
            session.unread.clear();
        }
    }

    public void crashes() {
        isDown = true;
        List.copyOf(sessions).forEach(Session::breaks);
    }

    public void hidesNewBatchesOf(int partition) {
        pretendedHeights.put(partition, log.of(partition).size());
    }

    public void hidesTheLast(int partition, int batches) {
        pretendedHeights.put(partition, Math.max(0, log.of(partition).size() - batches));
    }

    private int heightOf(int partition) {
        return pretendedHeights.getOrDefault(partition, log.of(partition).size());
    }

    Network.Connection accept(Consumer<Consumer<Network.Receiver>> toClient) {
        var session = new Session(toClient);
        if (isDown || refusesClients) {
            connectionsRefused++;
            toClient.accept(receiver -> receiver.onRefused("connection refused"));
        } else {
            connectionsAccepted++;
            sessions.add(session);
            greet(session, handshakeHops);
        }
        return session;
    }

    private void greet(Session session, int hopsLeft) {
        if (hopsLeft == 0) {
            session.say(new ToClient.StandingIs(standing, log.recovery()));
        } else {
            exchange.afterOneHop(() -> greet(session, hopsLeft - 1));
        }
    }

    void onCertified(CertifiedRange range) {
        for (Session session : sessions) {
            int index = CertifiedLog.indexIn(range, header -> session.publishers.contains(header.publisher()));
            if (index >= 0) {
                session.say(ToClient.Logged.of(range, 0, index));
            }
            session.deliver();
            if (!session.watched.isEmpty()) {
                exchange.after(NOTICE_MILLIS, session::tellWatch);
            }
        }
    }

    public final class Session implements Network.Connection {
        private final Consumer<Consumer<Network.Receiver>> toClient;
        private final Set<PublisherId> publishers = new HashSet<>();
        private final Map<Integer, Integer> heights = new TreeMap<>();
        private final Map<Integer, Long> subscriptionIds = new TreeMap<>();
        private final List<ToNode> unread = new ArrayList<>();
        private final Map<Integer, Integer> watched = new TreeMap<>();
        private long watchId;
        private long creditBytes;
        private int memberInUse = -1;

        Session(Consumer<Consumer<Network.Receiver>> toClient) {
            this.toClient = toClient;
        }

        @Override
        public void send(ToNode sent) {
            exchange.after(distanceMillis, () -> receive(sent));
        }

        @Override
        public long queuedBytes() {
            return queuedBytes;
        }

        private void receive(ToNode sent) {
            exchange.afterOneHop(() -> {
                if (isFrozen) {
                    unread.add(sent);
                }
                ToNode request = isFrozen || !sessions.contains(this) ? null : hears.apply(sent);
                if (request != null) {
                    answer(ByteReader.decode(request.encode(), ToNode::read));
                    deliver();
                }
            });
        }

        @Override
        public void close() {
            exchange.afterOneHop(() -> sessions.remove(this));
        }

        void breaks() {
            sessions.remove(this);
            toClient.accept(receiver -> receiver.onClosed("connection reset"));
        }

        public void say(ToClient truth) {
            ToClient message = isFrozen ? null : says.apply(truth);
            if (message != null) {
                toClient.accept(receiver -> receiver.onMessage(ByteReader.decode(message.encode(), ToClient::read)));
            }
        }

        public void sayPartOfAMessage() {
            toClient.accept(Network.Receiver::onPartOfMessage);
        }

        private void answer(ToNode request) {
            if (request instanceof ToNode.Publish publish) {
                received.addAll(publish.submissions());
                for (Submission submission : publish.submissions()) {
                    SliceHeader header = submission.header();
                    publishers.add(header.publisher());
                    long millis = relayMillis + exchange.orderingMillis.applyAsLong(header.partition());
                    exchange.after(millis, () -> take(submission.slice()));
                }
            } else if (request instanceof ToNode.Subscribe subscribe) {
                say(new ToClient.Subscribed(subscribe.id()));
                for (PartitionHeight after : subscribe.after()) {
                    if (heights.size() < 16_384 || heights.containsKey(after.partition())) {
                        heights.put(after.partition(), (int) after.height());
                        subscriptionIds.put(after.partition(), subscribe.id());
                    } else {
                        say(new ToClient.Failed(subscribe.id(), after.partition(), QueryError.BUSY));
                    }
                }
            } else if (request instanceof ToNode.Unsubscribe unsubscribe) {
                unsubscribe.partitions().forEach(heights::remove);
            } else if (request instanceof ToNode.StandBy standBy) {
                memberInUse = standBy.member();
                publishers.clear();
                heights.clear();
            } else if (request instanceof ToNode.Credit credit) {
                creditBytes += credit.bytes();
            } else if (request instanceof ToNode.Ping ping) {
                say(new ToClient.Pong(ping.id()));
            } else if (request instanceof ToNode.PlacementQuery query) {
                say(new ToClient.Placed(
                        query.id(),
                        exchange.offersShortcuts
                                ? log.provePlacement(query.topic(), heightOf(Catalog.GOVERNANCE_PARTITION))
                                : List.of()));
            } else if (request instanceof ToNode.GrowthQuery query) {
                answer(new ToNode.PlacementQuery(query.id(), query.topic()));
            } else if (request instanceof ToNode.StandingsQuery query) {
                say(new ToClient.Standings(
                        query.id(),
                        MerkleTree.lonePath(),
                        exchange.nodes.stream()
                                .filter(peer -> exchange.offersShortcuts && !peer.isDown && !peer.isFrozen)
                                .map(peer -> peer.sign(MerkleTree.leafHash(query.nonce())))
                                .toList()));
            } else if (request instanceof ToNode.KeyRequest query) {
                say(answerWithSecret(query.credential().app(), query));
            } else if (request instanceof ToNode.StatusQuery query && status != null) {
                say(new ToClient.Status(query.id(), status));
            } else if (request instanceof ToNode.ClockQuery query) {
                say(new ToClient.ClockReading(query.id(), exchange.wallMillis() + clockErrorMillis));
            } else if (request instanceof ToNode.Watch watch) {
                watchId = watch.id();
                watched.clear();
                watch.partitions().forEach(partition -> watched.put(partition, heightOf(partition)));
                answer(new ToNode.HeadQuery(watch.id(), watch.partitions()));
            } else if (request instanceof ToNode.OwedHeadQuery query) {
                answer(new ToNode.HeadQuery(query.id(), query.partitions()));
            } else if (request instanceof ToNode.HeadQuery query) {
                say(new ToClient.Heads(
                        query.id(),
                        query.partitions().stream()
                                .map(partition -> new PartitionHeight(partition, heightOf(partition)))
                                .toList()));
            } else if (request instanceof ToNode.HeadProofQuery query) {
                int height = heightOf(query.partition());
                CertifiedHeader proof = height == 0
                        ? null
                        : CertifiedHeader.of(log.of(query.partition()).get(height - 1), 0);
                say(new ToClient.HeadProof(query.id(), query.partition(), proof, log.recovery()));
            } else if (request instanceof ToNode.RecoveryQuery query) {
                say(new ToClient.RecoveryProof(
                        query.id(), log.signedRecovery(hasRecoverySignatures ? log.recovery() : 0)));
            } else if (request instanceof ToNode.Locate query) {
                locate(query.id(), query.partition(), head -> head.nextOffset() <= query.offset());
            } else if (request instanceof ToNode.LocateTime query) {
                locate(query.id(), query.partition(), head -> head.timeMillis() < query.timeMillis());
            } else if (request instanceof ToNode.SequenceQuery query) {
                ToClient latest = log.lastLogged(
                                query.partition(), header -> header.publisher().equals(query.publisher()))
                        .map(log::shown)
                        .orElse(null);
                say(new ToClient.Latest(
                        query.id(),
                        query.partition(),
                        latest instanceof ToClient.Logged logged ? logged.proof() : null,
                        latest instanceof ToClient.SliceTrimmed trimmed ? trimmed.proof() : null));
            } else if (request instanceof ToNode.CheckpointQuery query) {
                answerCheckpoint(query);
            } else if (request instanceof ToNode.Fetch fetch) {
                answerFetch(fetch);
            }
        }

        private void tellWatch() {
            List<PartitionHeight> grown = watched.entrySet().stream()
                    .filter(told -> heightOf(told.getKey()) > told.getValue())
                    .map(told -> new PartitionHeight(told.getKey(), heightOf(told.getKey())))
                    .toList();
            if (!grown.isEmpty() && sessions.contains(this)) {
                watched.replaceAll((partition, told) -> heightOf(partition));
                say(new ToClient.Heads(watchId, grown));
            }
        }

        private void locate(long id, int partition, Predicate<ChainHead> isBefore) {
            long before = log.of(partition).stream()
                    .filter(range -> isBefore.test(range.last().head()))
                    .count();
            say(new ToClient.Located(id, partition, Math.max(before, log.trimHeight(partition)) + 1));
        }

        private void answerCheckpoint(ToNode.CheckpointQuery query) {
            CertifiedCheckpoint proof = log.latestCheckpoint(query.partition()).orElse(null);
            long size = proof == null ? 0 : proof.checkpoint().here().height();
            boolean isProvable =
                    query.provenHeight() > log.trimHeight(query.partition()) && query.provenHeight() <= size;
            say(new ToClient.LatestCheckpoint(
                    query.id(),
                    query.partition(),
                    proof,
                    isProvable ? log.proveHistory(query.partition(), query.provenHeight(), size) : null,
                    log.recovery()));
        }

        private void answerFetch(ToNode.Fetch fetch) {
            fetches++;
            int partition = fetch.partition();
            if (fetch.afterHeight() < log.trimHeight(partition)) {
                say(new ToClient.Trimmed(
                        fetch.id(), log.latestCheckpoint(partition).orElseThrow()));
            } else {
                boolean isHeld = fetch.afterHeight() < heightOf(partition);
                say(new ToClient.Fetched(
                        fetch.id(), partition, isHeld ? log.of(partition).get((int) fetch.afterHeight()) : null));
            }
        }

        private void take(Slice slice) {
            SliceHeader header = slice.header();
            ToClient lie = answersInstead.apply(slice);
            Optional<ToClient.Logged> latest = log.lastLogged(header, any -> true);
            boolean isPassed = latest.map(logged -> logged.proof().header())
                    .filter(last -> header.firstSequence() < last.nextSequence() || header.session() < last.session())
                    .isPresent();
            if (lie != null) {
                say(lie);
            } else if (standing != Standing.CURRENT) {
                say(ToClient.Refused.of(header, Refusal.UNAVAILABLE));
            } else if (!isPassed && !exchange.isSignedForLastRecovery(slice)) {
                say(ToClient.Refused.of(header, Refusal.BUSY));
            } else if (!exchange.offer(slice) && exchange.isOrdering) {
                long next = latest.map(logged -> logged.proof().header().nextSequence())
                        .orElse(0L);
                if (header.firstSequence() > next) {
                    say(ToClient.Refused.of(header, Refusal.SEQUENCE_GAP));
                }
                log.lastLogged(header, other -> other.firstSequence() <= header.firstSequence())
                        .map(log::shown)
                        .ifPresent(this::say);
                latest.map(log::shown).ifPresent(this::say);
            }
        }

        private void deliver() {
            for (int partition : List.copyOf(heights.keySet())) {
                if (heights.getOrDefault(partition, 0) < log.trimHeight(partition)) {
                    heights.remove(partition);
                    say(new ToClient.Trimmed(
                            subscriptionIds.getOrDefault(partition, 0L),
                            log.latestCheckpoint(partition).orElseThrow()));
                }
            }
            heights.replaceAll((partition, from) -> {
                boolean isFree = partition == Catalog.GOVERNANCE_PARTITION;
                int height = from;
                while (height < heightOf(partition) && (isFree || creditBytes > 0)) {
                    CertifiedRange range = log.of(partition).get(height++);
                    creditBytes -= isFree ? 0 : range.sizeBytes();
                    say(new ToClient.Deliver(range));
                }
                return height;
            });
        }
    }
}
