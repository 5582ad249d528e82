package org.tallystick.gateway.groups;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One member of a consumer group. ("Member" is taken: it is an organization that runs the exchange.) */
final class Consumer {
    final String id;
    final String clientId;
    final String clientHost;
    JoinGroupRequestData terms;
    byte[] assignment = {};
    long heardAtMillis;

    /** The answers that it waits for. While it does, it sends no heartbeats. */
    @Nullable
    CompletableFuture<JoinGroupResponseData> joining;

    @Nullable
    CompletableFuture<SyncGroupResponseData> syncing;

    Consumer(String id, String clientId, String clientHost, JoinGroupRequestData terms) {
        this.id = id;
        this.clientId = clientId;
        this.clientHost = clientHost;
        this.terms = terms;
    }

    boolean speaks(String protocol) {
        return terms.protocols().find(protocol) != null;
    }

    byte[] subscription(String protocol) {
        return speaks(protocol) ? terms.protocols().find(protocol).metadata() : new byte[0];
    }

    long rebalanceTimeoutMillis() {
        return terms.rebalanceTimeoutMs() < 0 ? terms.sessionTimeoutMs() : terms.rebalanceTimeoutMs();
    }

    boolean isSilent(long nowMillis) {
        return joining == null && syncing == null && nowMillis - heardAtMillis > terms.sessionTimeoutMs();
    }

    void answerJoin(JoinGroupResponseData answer, long nowMillis) {
        if (joining != null) {
            heardAtMillis = nowMillis;
            joining.complete(answer.setMemberId(id));
            joining = null;
        }
    }

    void answerSync(SyncGroupResponseData answer, long nowMillis) {
        if (syncing != null) {
            heardAtMillis = nowMillis;
            syncing.complete(answer);
            syncing = null;
        }
    }

    /** Ends whatever it waits for. */
    void turnAway(Errors error, long nowMillis) {
        answerJoin(new JoinGroupResponseData().setErrorCode(error.code()), nowMillis);
        answerSync(new SyncGroupResponseData().setErrorCode(error.code()), nowMillis);
    }
}
