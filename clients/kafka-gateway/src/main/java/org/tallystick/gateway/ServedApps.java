package org.tallystick.gateway;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.TallyClient;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.admin.TopicsOnFirstUse;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.groups.ClientName;
import org.tallystick.gateway.groups.GroupCoordinator;
import org.tallystick.gateway.produce.ProduceHandler;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.GatewayStanding;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.LoginPolicy;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.ProbeReport;
import org.tallystick.gateway.wire.ProfileTerms;
import org.tallystick.gateway.wire.RequestHandler;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;

/** The apps of one gateway process: all of a {@link Gateway} but its sockets and threads, so that the simulator can run it too. Thread-safe. */
public final class ServedApps implements RequestHandler.Source {
    private static final Logger LOG = LoggerFactory.getLogger(ServedApps.class);

    /** Below the ten seconds for which Kafka's clients wait to be logged in. */
    private static final long LOGIN_WAIT_SECONDS = 8;

    private static final long TOPICS_INTERVAL_SECONDS = 2;

    /**
     * What the process provides.
     *
     * @param socket its host's name and its port
     * @param threads gives one of its threads for each app
     */
    public record Surroundings(
            Address address,
            String socket,
            Function<ClientProfile, TallyClient> connect,
            Supplier<ScheduledExecutorService> threads,
            Supplier<Number> freeMemoryBytes) {}

    private final GatewayOptions options;
    private final Surroundings process;
    private final PeerGateways peers;
    private final Map<AppId, RequestRouter.Shared> apps = new ConcurrentHashMap<>();
    private final CompletableFuture<ServedElsewhereException> stopped = new CompletableFuture<>();
    private final MisdirectedClients misdirected = new MisdirectedClients();
    final GatewayMeters meters;

    public ServedApps(GatewayOptions options, Surroundings process) {
        this.options = options;
        this.process = process;
        this.meters = new GatewayMeters(process.freeMemoryBytes);
        this.peers = new PeerGateways(process.address, options.cluster(), this::onPeerLost);
    }

    private void onPeerLost() {
        apps.values().forEach(shared -> shared.claim().onPeerLost());
        if (peers.isAnyCutOff() && options.loginPolicy() instanceof LoginPolicy.ByPassword locked) {
            Thread.startVirtualThread(() -> locked.users().profiles().forEach(this::standByIfAPeerServes));
        }
    }

    /** The clients of a holder that is cut off stay with it, so no login brings their app here. */
    private void standByIfAPeerServes(ClientProfile profile) {
        if (namesakesOf(profile).isEmpty()) {
            TallyClient client = process.connect.apply(profile);
            var _ = ServingClaim.isHeldAmong(peers, client)
                    .whenCompleteAsync(
                            (isHeld, error) -> {
                                client.close();
                                if (error == null && isHeld && peers.isAnyCutOff()) {
                                    var _ = admit(profile);
                                }
                            },
                            Thread::startVirtualThread);
        }
    }

    /** The apps of that name for which it serves or stands by, other than under revoked keys. */
    private List<RequestRouter.Shared> namesakesOf(ClientProfile profile) {
        AppId id = profile.credential().app();
        return apps.values().stream()
                .filter(shared -> !shared.app().revoked().isDone())
                .filter(shared -> shared.app().id().member() == id.member()
                        && shared.app().id().name().equals(id.name()))
                .toList();
    }

    @Override
    public Consumer<Set<ProfileTerms>> listApps() {
        List<RequestRouter.Shared> listed = List.copyOf(apps.values());
        return inUse -> listed.stream()
                .filter(shared -> !inUse.contains(shared.terms()))
                .forEach(this::giveUp);
    }

    /** It would otherwise keep the claim from the app's next gateway, or take it over under keys that have been replaced. */
    private void giveUp(RequestRouter.Shared shared) {
        if (apps.remove(shared.app().id(), shared)) {
            shared.claim()
                    .giveUp(new ServedElsewhereException("This gateway has given up "
                            + shared.app().name() + " under a profile that no user has any more."));
        }
    }

    public PeerGateways peers() {
        return peers;
    }

    /** Completes if another gateway serves its only app. */
    public CompletableFuture<ServedElsewhereException> stopped() {
        return stopped;
    }

    Collection<RequestRouter.Shared> all() {
        return apps.values();
    }

    /** An app's name has one claim, which two keys would take from each other for ever, and one client, which keeps one profile's secrets. */
    @Override
    public synchronized CompletableFuture<Void> admit(ClientProfile profile) {
        ProfileTerms.Trust trust = ProfileTerms.of(profile).trust();
        List<RequestRouter.Shared> others = namesakesOf(profile).stream()
                .filter(shared -> !shared.terms().trust().equals(trust))
                .toList();
        if (!others.isEmpty() && options.loginPolicy() instanceof LoginPolicy.ByPassword locked) {
            Set<ProfileTerms.Trust> inUse = locked.users().profiles().stream()
                    .map(user -> ProfileTerms.of(user).trust())
                    .collect(Collectors.toSet());
            if (others.stream().anyMatch(shared -> inUse.contains(shared.terms().trust()))) {
                return CompletableFuture.failedFuture(new ServedElsewhereException(
                        "This gateway serves the app " + trust.app().name()
                                + " under other keys, or other settings for encrypted topics. Give all of its users the same profile,"
                                + " or give this one an app of another name."));
            }
            others.forEach(this::giveUp);
        }
        return claim(profile, LOGIN_WAIT_SECONDS).thenRun(() -> {
            if (isStranded(profile)) {
                throw new ServedElsewhereException("This gateway has yet to reach a member for "
                        + trust.app().name() + ".");
            }
        });
    }

    @Override
    public boolean isStranded(ClientProfile profile) {
        return isStranded(sharedBy(profile).app());
    }

    @Override
    public boolean mustBeResetOnce(String clientHost, String clientId) {
        return misdirected.remove(new ClientName(clientHost, clientId));
    }

    private static boolean isStranded(GatewayApp app) {
        return app.topics().isStranded() && !app.revoked().isDone();
    }

    @Override
    public ProbeReport report() {
        return new ProbeReport(
                standing(),
                apps.values().stream()
                        .mapToLong(shared -> shared.app().topics().sight().grownAtHeight())
                        .max()
                        .orElse(0));
    }

    private GatewayStanding standing() {
        if (apps.values().stream().anyMatch(shared -> shared.claim().isValid())) {
            return GatewayStanding.SERVING;
        }
        boolean isStranded = !apps.isEmpty() && apps.values().stream().allMatch(shared -> isStranded(shared.app()));
        return isStranded
                        || apps.values().stream()
                                .anyMatch(shared -> shared.claim().hasLapsed())
                ? GatewayStanding.CUT_OFF
                : GatewayStanding.IDLE;
    }

    @Override
    public RequestHandler open(
            ClientProfile profile,
            MemoryShare memory,
            ScheduledExecutorService thread,
            String clientHost,
            ConnectionHandle connection,
            Inflow inflow) {
        RequestRouter.Shared shared = sharedBy(profile);
        return meters.measuring(
                shared.app().name(), new RequestRouter(shared, peers, memory, thread, clientHost, connection, inflow));
    }

    /** Fails only if a gateway outside its cluster serves the app. Reading needs no claim, so it must go on without a quorum (P5). */
    CompletableFuture<Void> claim(ClientProfile profile, long waitSeconds) {
        ServingClaim claim = sharedBy(profile).claim();
        return (claim.knowsItsHolder() ? claim.locate().<Void>thenApply(_ -> null) : claim.confirmedLately())
                .copy()
                .orTimeout(waitSeconds, TimeUnit.SECONDS)
                .exceptionally(error -> {
                    if (KafkaErrors.causeOf(error) instanceof ServedElsewhereException refusal) {
                        if (refusal.isByAPeer()) {
                            return null;
                        }
                        throw refusal;
                    }
                    LOG.warn(
                            "Groups and idempotent producers of {} cannot be served yet: {}",
                            profile.credential().app().name(),
                            KafkaErrors.asKafkas(error).getMessage());
                    return null;
                });
    }

    private RequestRouter.Shared sharedBy(ClientProfile profile) {
        return apps.computeIfAbsent(profile.credential().app(), _ -> connect(profile));
    }

    private RequestRouter.Shared connect(ClientProfile profile) {
        AppId id = profile.credential().app();
        String member = profile.roster().memberName(id.member());
        var app = new GatewayApp(
                process.connect.apply(profile),
                member,
                id,
                options.topics(),
                profile.keyring().mayOpenSecrets());
        ScheduledExecutorService thread = process.threads.get();
        var claim = new ServingClaim(app, thread, process.socket, peers);
        var shared = new RequestRouter.Shared(
                ProfileTerms.of(profile),
                app,
                claim,
                new ProduceHandler(app, claim, thread, options.producerIdle()),
                new GroupCoordinator(app, claim, thread),
                new TopicsOnFirstUse(app),
                options.loginPolicy() instanceof LoginPolicy.ByPassword ? misdirected : null);
        String name = app.name();
        meters.addApp(name, () -> holdsClaimOf(name));
        claim.lost().thenAccept(reason -> stopServing(profile, shared, reason));
        keepUpWithTopics(shared, thread);
        return shared;
    }

    private static void keepUpWithTopics(RequestRouter.Shared shared, ScheduledExecutorService thread) {
        if (!shared.claim().lost().isDone() && !shared.app().revoked().isDone()) {
            shared.app().topics().keepUp();
            var _ = thread.schedule(() -> keepUpWithTopics(shared, thread), TOPICS_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    private boolean holdsClaimOf(String app) {
        return apps.values().stream()
                .anyMatch(shared ->
                        shared.app().name().equals(app) && shared.claim().isValid());
    }

    /** With several users the others go on, and the app's next login asks again. In a cluster it stands by from then on. */
    private void stopServing(ClientProfile profile, RequestRouter.Shared shared, ServedElsewhereException reason) {
        shared.coordinator().close();
        Thread.startVirtualThread(shared.app().client()::close);
        if (options.loginPolicy() instanceof LoginPolicy.Open && !reason.isByAPeer()) {

            stopped.complete(reason);
        } else {
            LOG.warn("{}", reason.getMessage());
            apps.remove(profile.credential().app(), shared);
            if (reason.isByAPeer()) {
                var _ = sharedBy(profile).claim().locate();
            }
        }
    }
}
