package org.tallystick.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.groups.ReadingConnection;
import org.tallystick.gateway.habits.ClientSoftware;

/** What one connection's questions for a coordinator show: whose it is, and whether its client reads on it. Only its thread calls it. */
final class GroupOfAConnection {
    /** The first may have been under way while the answer about the brokers was. */
    private static final int QUESTIONS_AFTER_ONE_BROKER = 2;

    private final long connection;
    private final List<CompletableFuture<Void>> awaitingAQuestion = new ArrayList<>();
    private @Nullable String group;
    private int referrals;
    private boolean hasAskedForBrokers;

    /** Since it was shown each gateway as one broker. Negative if it has not been. */
    private int questions = -1;

    GroupOfAConnection(long connection) {
        this.connection = connection;
    }

    void onQuestion(FindCoordinatorRequest find) {
        List<String> keys = find.version() < FindCoordinatorRequest.MIN_BATCHED_VERSION
                ? List.of(find.data().key())
                : find.data().coordinatorKeys();
        group = keys.size() == 1 && find.data().keyType() == CoordinatorType.GROUP.id() ? keys.getFirst() : null;
        awaitingAQuestion.forEach(waiting -> waiting.complete(null));
    }

    /** Whoever no longer waits completes it. */
    CompletableFuture<Void> whenAsked() {
        awaitingAQuestion.removeIf(CompletableFuture::isDone);
        awaitingAQuestion.add(new CompletableFuture<>());
        return awaitingAQuestion.getLast();
    }

    /** P8: of the clients without a name, only kafkajs sends further requests between two such questions. */
    boolean isToBeHungUpOn(ClientSoftware software) {
        return ++referrals > 1 || software.bearsAHangUp(hasAskedForBrokers);
    }

    void onOtherRequest(AbstractRequest request) {
        hasAskedForBrokers |= request instanceof MetadataRequest;
        referrals = request instanceof MetadataRequest ? referrals : 0;
    }

    boolean isNamed() {
        return group != null;
    }

    void onShownOneBroker() {
        questions = Math.max(0, questions);
    }

    /**
     * For a question of a client that may know several brokers at this gateway, and so read on other connections. One that still asks here
     * when it knows only one has no other.
     */
    boolean isItsClientsOnlyOne() {
        if (questions < 0 || ++questions < QUESTIONS_AFTER_ONE_BROKER) {
            return false;
        }
        questions = -1;
        return true;
    }

    @Nullable
    String name() {
        return group;
    }

    ReadingConnection asAReader(String clientId, ClientSoftware software, boolean hasJoined) {
        return new ReadingConnection(group, clientId, connection, hasJoined && software.mayFetchElsewhere());
    }
}
