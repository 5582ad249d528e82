package org.tallystick.gateway.wire;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.tallystick.config.ClientProfile;
import org.tallystick.gateway.habits.ClientSoftware;

/** Answers the requests of one connection that has logged in. It is called on that connection's thread. */
public interface RequestHandler {
    /**
     * The next request may come before this one's answer is ready.
     *
     * @param beganAtNanos when its first bytes were read
     */
    CompletableFuture<? extends ApiMessage> answer(
            RequestHeader header, AbstractRequest request, ClientSoftware software, long beganAtNanos);

    /** What to send in place of an answer whose turn has come. It may have waited for long behind those before it. */
    ApiMessage recheck(ApiMessage answer);

    void close();

    /** Opens sessions. */
    interface Source {
        /** Called at each login. Fails with {@link ServedElsewhereException} if the user must be turned away. */
        CompletableFuture<Void> admit(ClientProfile profile);

        /**
         * Whether the gateway cannot reach the exchange, and knows nothing of it. Clients report a failure of their handshake, and try another
         * gateway. kafka-python would show any later one as a cluster without topics.
         */
        default boolean isStranded(ClientProfile profile) {
            return false;
        }

        /** Whether that client has sent a batch here that wanted no answer, and has yet to notice that another gateway serves its app. */
        default boolean mustBeResetOnce(String clientHost, String clientId) {
            return false;
        }

        /** Returns what gives up those of the apps that it has now whose profile no user has. */
        default Consumer<Set<ProfileTerms>> listApps() {
            return _ -> {};
        }

        ProbeReport report();

        /** @param thread the connection's */
        RequestHandler open(
                ClientProfile profile,
                MemoryShare memory,
                ScheduledExecutorService thread,
                String clientHost,
                ConnectionHandle connection,
                Inflow inflow);
    }
}
