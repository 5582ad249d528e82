package org.tallystick.consensus;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.CoreListener;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.PeerStatus;
import org.tallystick.consensus.core.Vetoes;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.durable.Flush;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;

/** The core of member 0 of seven, with no heuristics around it and no peers. Nothing vetoes it, and nobody listens. */
public final class BareCore implements Clock {
    public final Environment env;
    public final Core core;
    /** The first two batches of a real governance log: one that creates a topic, and the checkpoint that states it. */
    public final List<Batch> governance;
    /** All that has been broadcast, and the envelopes of all flushes. */
    public final List<PeerMessage> sent = new ArrayList<>();
    /** The records of all flushes. */
    public final List<JournalRecord> journal = new ArrayList<>();

    /** The sender of each message that the core has found badly signed. */
    final List<Integer> rejected = new ArrayList<>();

    public long now;

    /** @param hasTopic whether its disk holds those two batches, or nothing at all */
    public BareCore(int partitions, boolean hasTopic) {
        this(partitions, hasTopic, List.of());
    }

    BareCore(int partitions, boolean hasTopic, List<Signed<Statement.Progress>> witnessed) {
        var group = new MemoryGroup(7);
        group.createPartitions(partitions);
        MemoryGroup.Host host = group.hosts.getFirst();
        governance = Objects.requireNonNull(host.log.get(0)).stream()
                .flatMap(range -> range.batches().stream())
                .toList();
        var signer = new EnvelopeSigner(host.seat, SigningKey.generate(new Random(1)), journal::addAll);
        Effects effects = answering(Effects.class, (_, method, arguments) -> {
            switch (arguments[0]) {
                case Flush flush -> sent.addAll(signer.syncAndSign(flush));
                case PeerMessage message -> sent.add(message);
                case Integer member when method.getName().equals("rejected") -> rejected.add(member);
                default -> {}
            }
            return null;
        });
        env = new Environment(host.seat, 1, Tuning.DEFAULT, this, effects);
        var stored = new RecoveredState(
                0,
                false,
                witnessed,
                governance.subList(0, hasTopic ? 2 : 0),
                List.of(),
                JournalRecord.RecoveryStatus.NONE,
                JournalRecord.Starts.NONE);
        core = new Core(
                env,
                env.tuning().clockToleranceMillis(),
                stored,
                answering(Vetoes.class, (_, method, _) -> method.getReturnType() == long.class ? Clock.NEVER : true),
                answering(PeerStatus.class, (_, _, _) -> true),
                answering(CoreListener.class, (_, _, _) -> null));
        core.restore(stored);
    }

    private static <T> T answering(Class<T> type, InvocationHandler answer) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answer));
    }

    /** It shows nothing against the disk. */
    public void hearSurveyFrom(int member) {
        var survey = new Heartbeat.Survey(env.boot(), null);
        var opinion = new Heartbeat.Opinion(0, false, 0, 0, 0);
        core.onHeartbeat(member, new Heartbeat(1, 1, true, false, survey, opinion, List.of()), 0);
    }

    /** Only the first change of the roster can be made in this way. */
    public void retireKeyOf(int member) {
        var exchange = new MemoryExchange(1);
        exchange.rotate(0, member);
        core.learn(exchange.roster);
    }

    /** The view starts at the next {@link #advance}. */
    public void enter(Partition partition, long view) {
        List.of(1, 2, 3, 4).forEach(this::hearSurveyFrom);
        core.onNewView(
                partition,
                new NewView(view, partition.lock().leaf(), null, List.of()),
                new NewView.KeysThrough(0, 0, 0));
    }

    public void advance() {
        while (core.advanceNext() != null) {
            // Each call takes one partition as far as it can go.
        }
    }

    @Override
    public long now() {
        return now;
    }

    @Override
    public long wallMillis() {
        return governance.getFirst().header().timeMillis();
    }

    @Override
    public long startedAt() {
        return 0;
    }

    @Override
    public long steadyMillis() {
        return now() / 1000;
    }
}
