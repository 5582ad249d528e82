package org.tallystick.simulator.app;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.simulator.invariant.AppAudit;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.machine.GroupContext;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/**
 * A second process of a {@link PublisherApp}, with any home, which reads back what the first has had acknowledged. It asks the
 * questions behind registers, saved positions and a restarted publisher's numbers. Each answer must show that write, or a later one.
 */
public final class RegisterApp implements SimulatedApp {
    private final GroupContext context;
    private final AppAudit audit;
    private final SimulatedMembers.App identity;
    private final Set<Publication> unread = new LinkedHashSet<>();
    private AppProcess process;

    public RegisterApp(GroupContext context, SimulatedMembers.App identity) {
        this.context = context;
        this.audit = context.checker().apps();
        this.identity = identity;
        process = newProcess();
    }

    private AppProcess newProcess() {
        int home = context.anyHome();
        return new AppProcess(
                context, identity, ClientOptions.DEFAULT.withHome(home), ClientOptions.DEFAULT.requestTimeout());
    }

    /** It takes on only a few at a time, since each costs a question to every member. */
    public void readBack(Publication write) {
        if (unread.size() < 3 && unread.add(write)) {
            ask(write);
        }
    }

    private void ask(Publication write) {
        Receipt receipt = write.receipt();
        var partition = receipt.topicPartition();
        long instance = receipt.publisher().instance();
        switch (context.dice().nextInt(4)) {
            case 0 ->
                ask(
                        write,
                        client -> client.queries().lastWriteOf(partition, instance),
                        last -> last.nextSequence() > receipt.sequence()
                                && last.message()
                                        .map(found -> isLogged(write, found)
                                                && found.publisher().equals(receipt.publisher())
                                                && found.sequence() == last.nextSequence() - 1)
                                        .orElseGet(() -> isTrimmed(write, receipt)));
            case 1 ->
                ask(
                        write,
                        client -> client.queries().receiptAt(partition, receipt.offset()),
                        found -> found.map(same -> isLogged(write, same) && same.offset() == receipt.offset())
                                .orElseGet(() -> isTrimmed(write, receipt)));
            case 2 ->
                ask(
                        write,
                        client -> client.queries().span(partition),
                        span -> span.possiblyStale() || span.end().nextOffset() > receipt.offset());
            default ->
                ask(
                        write,
                        client -> client.newPublisher(PublisherOptions.DEFAULT.withInstance(instance))
                                .nextSequence(partition),
                        next -> next > receipt.sequence());
        }
    }

    private boolean isLogged(Publication write, Receipt found) {
        return audit.isTrue(write.partition(), found);
    }

    private boolean isTrimmed(Publication write, Receipt receipt) {
        return audit.mayBeTrimmed(write.partition(), receipt.offset());
    }

    /** A failure for lack of answers claims nothing, so it asks again. */
    private <T> void ask(
            Publication write, Function<ClientEngine, CompletableFuture<T>> question, Predicate<T> showsTheWrite) {
        AppProcess asker = process;
        asker.use(client -> asker.whenDone(
                question.apply(client),
                answer -> {
                    Invariant.NO_QUORUM_DENIES_AN_ACKNOWLEDGEMENT.require(
                            showsTheWrite.test(answer),
                            () -> "'" + write.text + "' of partition " + write.partition()
                                    + " was acknowledged, and then " + asker + " was told: " + answer);
                    context.world().coverage().count(Milestone.WRITE_READ_BACK);
                    unread.remove(write);
                },
                failure -> {
                    if (failure.failure() != Failure.UNAVAILABLE) {
                        asker.onUnexpected(failure);
                    }
                    context.world().after(World.SECOND / 2, () -> {
                        if (asker.equals(process)) {
                            ask(write);
                        }
                    });
                }));
    }

    @Override
    public void restart() {
        process.kill();
        process = newProcess();
        unread.forEach(this::ask);
    }

    @Override
    public void onLoss() {
        unread.clear();
        restart();
    }

    @Override
    public AppProcess process() {
        return process;
    }

    @Override
    public Optional<String> unfinished() {
        return unread.stream()
                .findFirst()
                .map(write -> process + " cannot read '" + write.text + "' back from partition " + write.partition());
    }
}
