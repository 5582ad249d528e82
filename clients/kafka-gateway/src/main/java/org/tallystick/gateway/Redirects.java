package org.tallystick.gateway;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.groups.ClientName;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.KafkaErrors;

/** Sends one connection's client to the gateway that serves its app, in the way that this client follows. */
final class Redirects {
    private final ServingClaim claim;
    private final @Nullable MisdirectedClients misdirected;
    private final PeerGateways peers;
    private final ConnectionHandle connection;
    private final Inflow inflow;

    /** The client has been told that this is not its coordinator, and has not since asked here who is. */
    private final AtomicBoolean wasTurnedAway = new AtomicBoolean();

    private boolean endsAtItsNextQuestion;
    private @Nullable HolderRelay relay;

    Redirects(RequestRouter.Shared shared, PeerGateways peers, ConnectionHandle connection, Inflow inflow) {
        this.claim = shared.claim();
        this.misdirected = shared.misdirected();
        this.peers = peers;
        this.connection = connection;
        this.inflow = inflow;
    }

    void onQuestionForTheCoordinator() {
        wasTurnedAway.set(false);
    }

    void onQuestionForTheLeader() {
        if (endsAtItsNextQuestion) {
            inflow.hangUp();
        }
    }

    boolean hasRedirected() {
        return endsAtItsNextQuestion || relay != null;
    }

    boolean relays(ProduceRequest request) {
        return relay != null && request.acks() == 0;
    }

    CompletableFuture<? extends ApiMessage> relay(RequestHeader header, ProduceRequest request) {
        return Objects.requireNonNull(relay).pass(header, request);
    }

    /**
     * P8: clients ask for a coordinator just when the holder has died. With no broker left, kcat stops, and Java's client forgets all but
     * its bootstrap servers.
     */
    void hangUpForTheHolder() {
        var _ = peers.whenProbedAgain().thenCompose(_ -> claim.locate()).thenAccept(holder -> {
            if (claim.standsBy() && peers.isServing(holder)) {
                inflow.hangUp();
            }
        });
    }

    /**
     * P8: a client without a name may know every coordinator as broker 0, and keep its connection to that when the address changes.
     * The connection never ends just after such an answer, at which kafkajs asks on it for the coordinator.
     */
    void hangUpIfMisdirected(ClientSoftware software, @Nullable Throwable error) {
        boolean isTurnedAway = error != null && KafkaErrors.causeOf(error) instanceof NotCoordinatorException;
        if (wasTurnedAway.getAndSet(isTurnedAway) && isTurnedAway && software.mayKnowOneBrokerOnly()) {
            connection.close().run();
        }
    }

    /** P2: should the claim come here meanwhile, the batches behind this one would overtake it. So the connection takes no more. */
    CompletableFuture<ApiMessage> sendAway() {
        inflow.pauseUntil(new CompletableFuture<>());
        inflow.hangUp();
        return notTheLeader();
    }

    CompletableFuture<? extends ApiMessage> redirectKafkajs(
            RequestHeader header, ProduceRequest request, ClientName client) {
        if (request.acks() != 0 || endsAtItsNextQuestion) {
            return sendAwayOnceItHasAsked();
        }
        if (misdirected != null) {
            misdirected.add(client);
            return sendAway();
        }
        relay = new HolderRelay(claim::locate);
        return relay.pass(header, request);
    }

    /** P8: kafkajs asks for the leader on this very connection. If that ends first, it connects here again and begins with its batch. */
    private CompletableFuture<ApiMessage> sendAwayOnceItHasAsked() {
        endsAtItsNextQuestion = true;
        return notTheLeader();
    }

    private static CompletableFuture<ApiMessage> notTheLeader() {
        return CompletableFuture.failedFuture(
                Errors.NOT_LEADER_OR_FOLLOWER.exception("Another gateway serves the app."));
    }

    void close() {
        if (relay != null) {
            relay.close();
        }
    }
}
