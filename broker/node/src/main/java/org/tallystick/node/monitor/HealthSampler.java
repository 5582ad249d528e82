package org.tallystick.node.monitor;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.consensus.LeaderGauges;
import org.tallystick.consensus.Replica;
import org.tallystick.consensus.ReplicaStatus;
import org.tallystick.consensus.health.MemberConduct;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.work.Meters;
import org.tallystick.node.work.ReplicaInbox;
import org.tallystick.node.work.Worker;

/**
 * Looks at the replica once a second, and keeps what it saw. So however often others ask, the replica's thread does no more
 * work, and they get an answer even when that thread is stuck. Thread-safe.
 */
public final class HealthSampler {
    public static final String CUT_OFF_PROBLEM = "It cannot reach a quorum.";

    /** Far longer than any pause under load, since whoever polls the health may restart the node. */
    static final long STUCK_MICROS = 30_000_000;

    record Sample(
            long atNanos,
            ReplicaStatus status,
            List<MemberConduct> conduct,
            LeaderGauges leaders,
            int awaitedRecovery,
            int unloggedRecovery,
            int partitionsFarBehind,
            long partitionsOnALostBranch,
            long partitionsBehindTheGate) {}

    private final int self;
    private final int seats;
    private final int members;
    private final int quorum;
    private final ReplicaInbox inbox;
    private final LongSupplier flushWaitingMicros;
    private final BooleanSupplier isLeaving;
    private final MeterRegistry meters;
    private volatile Sample last;
    private volatile int enactedRecovery;
    private volatile int recoverySigners;

    public HealthSampler(
            Seat seat,
            ReplicaInbox inbox,
            LongSupplier flushWaitingMicros,
            BooleanSupplier isLeaving,
            MeterRegistry meters) {
        this.inbox = inbox;
        this.flushWaitingMicros = flushWaitingMicros;
        this.isLeaving = isLeaving;
        this.meters = meters;
        self = seat.member();
        seats = seat.size();
        members = seat.generation().size();
        quorum = seat.quorum();
        var starting = new ReplicaStatus(
                Standing.CATCHING_UP,
                0,
                0,
                0,
                0,
                0,
                0,
                Collections.nCopies(seats, false),
                Collections.nCopies(seats, 0),
                Collections.nCopies(seats, false),
                false,
                Collections.nCopies(seats, false),
                false,
                0);
        last = new Sample(
                System.nanoTime(),
                starting,
                Collections.nCopies(seats, new MemberConduct(false, 0)),
                new LeaderGauges(0, 0, 0, 0),
                0,
                0,
                0,
                0,
                0);
        showTime("leaders.period", LeaderGauges::periodMicros);
        showTime("leaders.allowance", LeaderGauges::allowanceMicros);
        showTime("replica.strain", LeaderGauges::strainMicros);
        Gauge.builder("leaders.borrowed", () -> last.leaders.borrowedPartitions())
                .register(meters);
        Gauge.builder("partitions.far-behind", () -> last.partitionsFarBehind).register(meters);
        Gauge.builder("partitions.on-lost-branch", () -> last.partitionsOnALostBranch)
                .register(meters);
        Gauge.builder(GroupHealth.BEHIND_THE_GATE, () -> last.partitionsBehindTheGate)
                .register(meters);
        Gauge.builder("recovery.awaited", () -> last.awaitedRecovery).register(meters);
        Gauge.builder("recovery.enacted", () -> enactedRecovery).register(meters);
        Gauge.builder(
                        "recovery.missing-signatures",
                        () -> enactedRecovery == 0 ? 0 : Math.max(0, quorum - recoverySigners))
                .register(meters);
        Gauge.builder("recovery.unlogged", () -> last.unloggedRecovery).register(meters);
        TimeGauge.builder("clock", System::currentTimeMillis, TimeUnit.MILLISECONDS)
                .register(meters);
        TimeGauge.builder("disk.flush-waiting", flushWaitingMicros::getAsLong, TimeUnit.MICROSECONDS)
                .register(meters);
        for (int member = 0; member < seats; member++) {
            int peer = member;
            Gauge.builder("peers.shunned", () -> last.conduct.get(peer).isShunned() ? 1 : 0)
                    .tags(Meters.about(peer))
                    .register(meters);
            if (peer != self) {
                FunctionCounter.builder(
                                "peers.equivocations",
                                this,
                                sampler -> sampler.last.conduct.get(peer).equivocations())
                        .tags(Meters.about(peer))
                        .register(meters);
            }
        }
    }

    private void showTime(String name, ToLongFunction<LeaderGauges> micros) {
        TimeGauge.builder(name, () -> micros.applyAsLong(last.leaders), TimeUnit.MICROSECONDS)
                .register(meters);
    }

    public void start(Worker timer) {
        inbox.poll(timer, Duration.ofSeconds(1), this::look);
    }

    public ReplicaStatus status() {
        return last.status;
    }

    Standing shownStanding() {
        Sample sample = last;
        return shown(sample.status.standing(), sample.partitionsFarBehind);
    }

    /**
     * What operators are told. A replica that falls behind while it is in touch stays current for the protocol, since it must go on
     * voting wherever it can, or liars that lead could keep honest nodes out of every partition (P8).
     */
    public static Standing shown(Standing standing, long partitionsFarBehind) {
        return standing == Standing.CURRENT && partitionsFarBehind > 0 ? Standing.CATCHING_UP : standing;
    }

    /** Only what is wrong with this process itself. The others' failures never make it unhealthy. */
    public Optional<String> whyUnhealthy() {
        long silentMicros = (System.nanoTime() - last.atNanos) / 1000;
        long waitingMicros = flushWaitingMicros.getAsLong();
        if (silentMicros > STUCK_MICROS) {
            return Optional.of("The replica's thread has not answered for " + silentMicros / 1_000_000 + " s.");
        }
        if (waitingMicros > STUCK_MICROS) {
            return Optional.of("A write has waited " + waitingMicros / 1_000_000 + " s for the disk.");
        }
        return Optional.empty();
    }

    /** Empty unless this node sees that its group does not certify batches. One that is not current cannot tell. */
    public Optional<String> whyHalted() {
        ReplicaStatus status = status();
        if (status.standing() != Standing.CURRENT) {
            return Optional.empty();
        }
        if (status.voters() < quorum) {
            return Optional.of("Only " + status.voters() + " of " + members + " members can vote, and publishing needs "
                    + quorum + ". "
                    + (last.partitionsBehindTheGate > 0
                            ? GroupHealth.IF_THE_GATE_IS_SHUT
                            : "The others are down, behind, out of room, or have hung disks or wrong clocks. "
                                    + GroupHealth.IF_DISKS_ARE_LOST));
        }
        if (status.longestWaitMillis() >= GroupHealth.HALTED_MILLIS) {
            return Optional.of("A publish has waited " + status.longestWaitMillis() / 1000 + " s for its certificate.");
        }
        return Optional.empty();
    }

    /** Empty if the node does its full part in a group that certifies and has a member to spare, so that another member's may be stopped. */
    public Optional<String> whyNotReady() {
        return whyUnhealthy().or(() -> whyNotReady(status()));
    }

    Optional<String> whyNotReady(ReplicaStatus status) {
        return whyNotTakingPart(status).or(() -> whyNoneToSpare(status));
    }

    /** Empty if the node does its full part in a group that certifies, whether or not that has a member to spare. */
    public Optional<String> whyNotTakingPart() {
        return whyUnhealthy().or(() -> whyNotTakingPart(status()));
    }

    private Optional<String> whyNotTakingPart(ReplicaStatus status) {
        if (isLeaving.getAsBoolean()) {
            return Optional.of("It is stopping.");
        }
        int awaited = last.awaitedRecovery;
        if (awaited > 0) {
            return Optional.of("It has reported for recovery " + awaited + ", and waits for `tally recover enact`.");
        }
        if (last.partitionsOnALostBranch > 0) {
            return Optional.of("It holds batches that a recovery gave up, and must start again from an empty folder.");
        }
        if (status.standing() != Standing.CURRENT) {
            return Optional.of(status.standing() == Standing.CUT_OFF ? CUT_OFF_PROBLEM : "It is catching up.");
        }
        if (flushWaitingMicros.getAsLong() >= GroupHealth.HUNG_SYNC_MICROS) {
            return Optional.of("A write is waiting for its disk.");
        }
        Optional<String> halt = whyHalted();
        if (halt.isPresent()) {
            return halt.map(why -> "Its group is halted. " + why);
        }
        if (status.abstaining() > 0) {
            return Optional.of("It does not vote yet in " + status.abstaining() + " of its partitions.");
        }
        int farBehind = last.partitionsFarBehind;
        if (farBehind > 0) {
            return Optional.of("It is seconds behind the others in " + farBehind + " of its partitions.");
        }
        if (isRaised("disk.refusing")) {
            return Optional.of("Its disk is nearly full.");
        }
        if (isRaised("scrub.seeking-holes")) {
            return Optional.of("It is checking that it has all its history. With cold history, that needs its store.");
        }
        if (isRaised("scrub.damage-waiting")) {
            return Optional.of("It lacks part of its history, and is fetching that from the other members.");
        }
        if (!status.voting().get(self)) {
            return Optional.of("It cannot vote with the others. Its clock may be wrong.");
        }
        return Optional.empty();
    }

    /** Why no other member's node may be stopped now, though this one may be well. */
    public Optional<String> whyNoneToSpare(ReplicaStatus status) {
        int slowVoters = status.slowVoters();
        if (status.voters() - slowVoters <= quorum) {
            return Optional.of("Its group has no member to spare: " + status.voters() + " of " + members + " can vote."
                    + (slowVoters == 0
                            ? ""
                            : " Those that have stepped down for want of disk speed or CPU, or whose votes come late or not at all: "
                                    + slowVoters + "."));
        }
        if (!status.hasLinksToSpare()) {
            return Optional.of("Its group has no member to spare, because some members do not reach each other.");
        }
        return Optional.empty();
    }

    private boolean isRaised(String gauge) {
        return meters.find(gauge).gauges().stream().anyMatch(found -> found.value() != 0);
    }

    private void look(Replica replica) {
        replica.setDiskHung(flushWaitingMicros.getAsLong() >= GroupHealth.HUNG_SYNC_MICROS);
        List<MemberConduct> conduct =
                IntStream.range(0, seats).mapToObj(replica.gauges()::conduct).toList();
        recoverySigners = replica.gauges().recoverySigners();
        enactedRecovery = replica.enactedRecovery();
        keep(new Sample(
                System.nanoTime(),
                replica.status(),
                conduct,
                replica.gauges().leaderGauges(),
                replica.awaitedRecovery(),
                replica.gauges().unloggedRecovery(),
                replica.gauges().partitionsFarBehind(),
                replica.gauges().partitionsOnALostBranch(),
                replica.gauges().partitionsBehindTheGate()));
    }

    void keep(Sample sample) {
        last = sample;
    }
}
