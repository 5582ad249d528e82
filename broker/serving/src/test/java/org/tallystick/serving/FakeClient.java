package org.tallystick.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ProofFrame;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** The far end of a connection. It decodes the bytes that it is sent, and sees them only after a flush. */
final class FakeClient implements ClientLink {
    final List<Reply> replies = new ArrayList<>();
    private final List<ToClient> inbox = new ArrayList<>();
    private final List<Reply> unflushed = new ArrayList<>();
    private @Nullable Session session;
    private boolean isReading = true;
    private boolean isAboutToStall;

    int level = FormatLevel.LATEST;
    int writes;
    /** The node has stopped reading this client. */
    boolean isPaused;

    @Nullable
    String closedBecause;

    @Override
    public int level() {
        return level;
    }

    void attach(Session opened) {
        session = opened;
    }

    void ask(ToNode request) {
        Objects.requireNonNull(session).onRequest(ByteReader.decode(request.encode(), ToNode::read));
    }

    void subscribe(int partition, long afterHeight) {
        ask(new ToNode.Subscribe(afterHeight, List.of(new PartitionHeight(partition, afterHeight))));
    }

    FakeClient withCredit() {
        ask(new ToNode.Credit(Integer.MAX_VALUE));
        return this;
    }

    void publish(Submission... submissions) {
        ask(new ToNode.Publish(List.of(submissions)));
    }

    void setReading(boolean reading) {
        isReading = reading;
        isAboutToStall = false;
        Objects.requireNonNull(session).onWritable();
    }

    /** Its link looks well until the first large frame, which it never reads. */
    FakeClient stalling() {
        isAboutToStall = true;
        return this;
    }

    void hangUp() {
        Objects.requireNonNull(session).onClosed();
    }

    List<ToClient> received() {
        return inbox;
    }

    <T extends ToClient> List<T> received(Class<T> kind) {
        return inbox.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    List<Long> heightsDelivered(int partition) {
        return received(ToClient.Deliver.class).stream()
                .filter(deliver -> deliver.range().partition() == partition)
                .flatMap(deliver -> deliver.range().batches().stream())
                .map(Batch::height)
                .toList();
    }

    List<Long> offsetsLogged() {
        return received(ToClient.Logged.class).stream()
                .map(logged -> logged.proof().firstOffset())
                .toList();
    }

    List<Refusal> refusals() {
        return received(ToClient.Refused.class).stream()
                .map(ToClient.Refused::reason)
                .toList();
    }

    @Override
    public void send(Reply reply) {
        unflushed.add(reply);
        if (isAboutToStall && reply.bytes().length > 64 * Limits.KIB) {
            isReading = false;
        }
    }

    @Override
    public void flush() {
        unflushed.forEach(reply -> inbox.addAll(ByteReader.decode(reply.bytes(), ProofFrame::messagesOf)));
        writes += unflushed.isEmpty() ? 0 : 1;
        replies.addAll(unflushed);
        unflushed.clear();
    }

    @Override
    public boolean isWritable() {
        return isReading;
    }

    @Override
    public void setPaused(boolean pauses) {
        isPaused = pauses;
    }

    @Override
    public void close(String reason) {
        closedBecause = reason;
        hangUp();
    }
}
