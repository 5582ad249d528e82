package org.tallystick.simulator.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.BackupUpdate;
import org.tallystick.cold.ColdCounters;
import org.tallystick.consensus.durable.Journal;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.faults.lies.Behaviour;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.stages.StageTimes;
import org.tallystick.serving.AdmissionSizes;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.invariant.InvariantViolation;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.device.StorageException;

/** One member's computer. It outlives the node processes that run on it. */
public final class SimulatedMachine {
    /** The few simulated apps would never wait at an admission controller of the usual size. */
    private static final AdmissionSizes NARROW_ADMISSION = new AdmissionSizes(6_000, 8_000, 4_000);

    private final GroupContext context;
    private final World world;
    private final Seat seat;
    private final String name;
    private final SimulatedClock clock;
    private final SimulatedStorage storage;
    private final SimulatedFarewell farewell;
    private final NetworkCosts networkCosts = new NetworkCosts();
    private Behaviour behaviour = Behaviour.HONEST;
    private @Nullable SimulatedNode process;
    private boolean isHiddenFromApps;
    private boolean hasRun;
    private boolean isScrapped;
    private Runnable onStart = () -> {};
    private BooleanSupplier hidesResizes = () -> false;
    private AdmissionSizes admissionSizes;

    /** A second machine for one member is its twin. */
    public SimulatedMachine(GroupContext context, int member) {
        this.context = context;
        this.world = context.world();
        Roster first = context.founders().nodesRoster();
        seat = new Seat(
                member < first.members().size()
                        ? first
                        : Keyring.amend(first, context.keyring().latest()),
                context.founders().group(),
                member);
        boolean isTwin = context.network().machines().stream().anyMatch(other -> other.member() == member);
        name = context.founders().nameOf(member) + (isTwin ? "'" : "");
        clock = new SimulatedClock(world, context.dice().nextDouble(0.95, 1.05));
        storage = new SimulatedStorage(context, seat, name);
        farewell = new SimulatedFarewell(context, this);
        admissionSizes = member % 2 == 0 ? AdmissionSizes.DEFAULT : NARROW_ADMISSION;
        context.network().add(this, isTwin);
    }

    /** Like an operator out of patience, it first ends a process that is still handing over. */
    public void start() {
        if (process != null && process.isLeaving()) {
            exit();
        }
        if (isScrapped) {
            return;
        }
        if (process == null && storage.roster().hasLeft(member())) {
            farewell.begin();
        } else if (process == null) {
            if (hasRun) {
                world.record(Milestone.RESTART, this);
            }
            hasRun = true;
            guard(() -> process = new SimulatedNode(context, this));
            onStart.run();
        }
    }

    /** Runs an operator's tool on the disk, as {@code tally recover} does. A node that is running is killed first. */
    public <T> T whileStopped(Function<StoppedReplica, T> tool) {
        return onDisk((store, recovered) ->
                tool.apply(new StoppedReplica(seatNow(), recovered, records -> storage.append(store, records), store)));
    }

    /** The same, but the tool is also told what the object store holds beyond a gap. */
    public <T> T whileStoppedWithWhatIsStranded(Function<StoppedReplica, T> tool) {
        return onDisk((store, recovered) -> {
            Journal journal = records -> storage.append(store, records);
            var replica = new StoppedReplica(seatNow(), recovered, journal, store);
            try {
                Objects.requireNonNull(storage.bucket())
                        .open()
                        .updateOf(store, journal, seatNow(), _ -> {})
                        .stranded()
                        .addTo(replica);
            } catch (IOException outage) {
                throw new UncheckedIOException(outage);
            }
            return tool.apply(replica);
        });
    }

    /**
     * What each step of a recovery does first.
     *
     * @param needsAllHistory if not, only the operator of a restored folder waits for an object store that is down
     */
    public void updateFromColdHistory(boolean needsAllHistory) {
        updateFromColdHistory(needsAllHistory, true);
    }

    /** What an enactment does in its place. */
    public void dropWhatHasExpired() {
        updateFromColdHistory(false, false);
    }

    private void updateFromColdHistory(boolean needsAllHistory, boolean addsWhatFollows) {
        SimulatedBucket bucket = storage.bucket();
        if (bucket != null) {
            if (needsAllHistory || storage.hasLostADisk()) {
                bucket.endOutage();
            }
            var _ = onDisk((store, recovered) -> {
                BackupUpdate update =
                        bucket.open().updateOf(store, records -> storage.append(store, records), seatNow(), _ -> {});
                try {
                    if (addsWhatFollows) {
                        update.addWhatFollows(recovered.recovery());
                    } else {
                        update.dropWhatHasExpired();
                    }
                    return true;
                } catch (IOException outage) {
                    return false;
                }
            });
        }
    }

    private Seat seatNow() {
        return new Seat(storage.roster(), group(), member());
    }

    private <T> T onDisk(BiFunction<Store, RecoveredState, T> tool) {
        kill();
        Store store = storage.openStore(Runnable::run, _ -> {});
        SimulatedBucket bucket = storage.bucket();
        if (bucket != null) {
            bucket.open().serveRecoveryOf(store, seat);
        }
        RecoveredState recovered = store.recovered();
        storage.onRecovered(recovered);
        try {
            return tool.apply(store, recovered);
        } finally {
            storage.crash(true);
        }
    }

    /** The same, but the power may fail in the midst of the tool's writing. Returns whether it has. */
    public boolean losesPowerWhileStopped(Consumer<StoppedReplica> tool) {
        try {
            return whileStopped(replica -> {
                storage.failSoon(Accident.POWER_LOSS);
                tool.accept(replica);
                return false;
            });
        } catch (PowerLoss e) {
            world.record(Accident.POWER_LOSS, this);
            return true;
        }
    }

    /** Like kill -9: what was written but not synced is still in the operating system's cache. */
    public void kill() {
        stop(Accident.PROCESS_KILLED);
    }

    /** Like SIGTERM. The process ends by itself, a little later. */
    public void askToStop() {
        if (process != null) {
            world.record(Accident.GRACEFUL_STOP, this);
            process.leave(this::exit);
        }
    }

    private void exit() {
        world.trace(this, () -> "exits");
        Objects.requireNonNull(process).die(true);
        process = null;
        storage.crash(false);
    }

    public void cutPower() {
        stop(Accident.POWER_LOSS);
    }

    /** For a member that has left. Its keys may live on in other hands. */
    public void scrap() {
        isScrapped = true;
        cutPower();
    }

    private void stop(Accident how) {
        farewell.end();
        if (process != null) {
            world.record(how, this);
            process.die(how == Accident.PROCESS_KILLED);
            process = null;
        }
        storage.crash(how != Accident.PROCESS_KILLED);
    }

    public void setPaused(boolean pauses) {
        if (process != null) {
            world.trace(this, () -> pauses ? "pauses" : "resumes");
            process.setPaused(pauses);
        }
    }

    /** What its disk reports as free. The simulated disk itself has no limit. */
    public void setDiskSpace(DiskSpace space) {
        storage.setSpace(space);
        if (process != null) {
            process.onDiskSpaceChanged();
        }
    }

    /** From its next start on. */
    public void setAdmissionSizes(AdmissionSizes sizes) {
        admissionSizes = sizes;
    }

    AdmissionSizes admissionSizes() {
        return admissionSizes;
    }

    /** Breaks its apps' connections and refuses new ones, or lets them in again. */
    public void setHiddenFromApps(boolean hides) {
        isHiddenFromApps = hides;
        if (hides && process != null) {
            process.hangUpOnApps();
        }
    }

    /** Runs product code, and tells the ways in which it may stop from those in which it may not. */
    void guard(Runnable productCode) {
        try {
            productCode.run();
        } catch (PowerLoss e) {
            stop(storage.takeFault());
        } catch (InvariantViolation e) {
            throw e;
        } catch (RuntimeException | AssertionError e) {
            if (!(e instanceof StorageException && storage.hasSyncFailed())) {
                throw new InvariantViolation(Invariant.NO_CRASH, name + " stopped: " + e, e);
            }
            stop(Accident.FAILED_SYNC);
        }
    }

    void receive(SimulatedMachine from, PresentedIdentity identity, PeerMessage message) {
        if (process != null) {
            process.receive(from, identity, message);
        }
    }

    /** Hears somebody who has the key that this node takes for the owner's. The message is made for the nonce of this start. */
    public void receiveUnderKnownKeyOf(SimulatedMachine owner, LongFunction<PeerMessage> forBoot) {
        if (process != null) {
            process.receiveUnderKnownKeyOf(owner, forBoot);
        }
    }

    /** Of the roster that its node has, or would start with. */
    public int epochKnown() {
        return storage.roster().epoch();
    }

    /** True if its last recovery would still be proven after a change of one more authority key, or it is down. */
    public boolean hasASignatureToSpare() {
        return process == null
                || process.replica().enactedRecovery() == 0
                || process.replica().gauges().recoverySigners() > context.maxFaulty() + 1;
    }

    /** While the condition holds, its node takes no notice of a member that comes or leaves. Only for a liar. */
    public void hideResizesWhile(BooleanSupplier condition) {
        hidesResizes = condition;
    }

    boolean hidesResizes() {
        return hidesResizes.getAsBoolean();
    }

    /** True if it is up, and any last recovery of its has more signatures in use than that. */
    public boolean hasRecoverySignersBeyond(int count) {
        return process != null
                && (process.replica().enactedRecovery() == 0
                        || process.replica().gauges().recoverySigners() > count);
    }

    public void setOnStart(Runnable onStart) {
        this.onStart = onStart;
    }

    PresentedIdentity identity() {
        return process != null
                ? process.identity()
                : new PresentedIdentity(
                        group(), member(), storage.roster().keyEpoch(group(), member()), storage.roster());
    }

    /** As the real node does once its keys are retired or there are other members: it stops, and starts again. */
    void retire(SimulatedNode retired) {
        if (retired.equals(process)) {
            world.record(Milestone.NODE_RETIRED, this);
            boolean wasLeaving = retired.isLeaving();
            exit();
            if (!wasLeaving) {
                start();
            }
        }
    }

    /** True if it is up, knows of that epoch, and has the checkpoint of that epoch in every partition. */
    public boolean hasRekeyed(int epoch) {
        return process != null
                && process.replica().epoch() == epoch
                && process.replica().gauges().partitionsAwaitingRekeyCheckpoint() == 0;
    }

    /** A message from this machine failed to decode, or failed inspection. */
    void onRejected(Exception reason) {
        if (reason instanceof InvalidProofException invalid && invalid.isOutdated()) {
            world.trace(this, () -> "   outdated: " + reason.getMessage());
            return;
        }
        Invariant.HONEST_MEMBERS_ARE_BELIEVED.require(!isHonest(), () -> name + " was told: " + reason.getMessage());
        world.trace(this, () -> "   rejected: " + reason.getMessage());
        world.coverage().count(Milestone.MESSAGE_REJECTED);
    }

    public void setBehaviour(Behaviour behaviour) {
        context.checker().honestMembers().addLiar(member());
        this.behaviour = behaviour;
    }

    public boolean isHonest() {
        return context.checker().honestMembers().isHonest(member());
    }

    public boolean isRunning() {
        return process != null;
    }

    public boolean is(Standing standing) {
        return process != null && process.audit().standing() == standing;
    }

    /** True if it is current, and says that it votes in every partition. */
    public boolean isVoting() {
        return process != null
                && is(Standing.CURRENT)
                && process.replica().status().abstaining() == 0;
    }

    /** How far a partition is certified on its disk, or 0 while it is down. */
    public long height(int partition) {
        return process == null ? 0 : process.store().height(partition);
    }

    /** The highest that it has attested in the partition, or 0 while it is down. */
    public long heightOwed(int partition) {
        return process == null ? 0 : process.replica().heightOwed(partition);
    }

    /** It must be running. */
    public JournalRecord.RecoveryStatus recovery() {
        return Objects.requireNonNull(process).replica().recovery();
    }

    /** It must be running. */
    public Store store() {
        return Objects.requireNonNull(process).store();
    }

    /** Empty once a whole round of cold history's audit, and of its scrub, has found nothing, and no repair waits. */
    public Supplier<Optional<String>> watchColdHistory() {
        return new Supplier<>() {
            private @Nullable ColdCounters seen;
            private long faults;
            private long audits;
            private long scrubs;

            @Override
            public Optional<String> get() {
                ColdCounters now = process == null
                        ? null
                        : Objects.requireNonNull(process.cold()).history().counters();
                if (now != null && (!now.equals(seen) || now.faults.sum() != faults || knowsOfDamage())) {
                    seen = now;
                    faults = now.faults.sum();
                    audits = now.auditRounds.sum();
                    scrubs = now.scrubRounds.sum();
                }
                return now != null && now.auditRounds.sum() >= audits + 2 && now.scrubRounds.sum() >= scrubs + 2
                        ? Optional.empty()
                        : Optional.of(name + " has not mended its cold history");
            }
        };
    }

    public long scrubRounds() {
        return process == null ? 0 : process.audit().scrubRounds();
    }

    public boolean knowsOfDamage() {
        return process != null && !process.store().damage().isEmpty();
    }

    public Map<Integer, Long> views() {
        return process == null ? Map.of() : process.replica().views();
    }

    /** How often its node has held that member to have proposed two batches for one place. */
    public long equivocationsOf(int member) {
        return process == null || !process.hasSeat(member)
                ? 0
                : process.replica().gauges().conduct(member).equivocations();
    }

    /** What its replica and its serving of clients keep on the heap. */
    public long bytesInMemory() {
        return process == null ? 0 : HeapWalk.bytesReachableFrom(process.replica(), process.serving());
    }

    public String status() {
        return name + " "
                + (process == null ? "is down" : process.replica().status() + " views " + new TreeMap<>(views()));
    }

    /** Flips a bit in the last byte of a certified batch. */
    public void rotBatch(int partition, long height) {
        BatchLocation place = Objects.requireNonNull(process)
                .store()
                .locate(partition, height)
                .orElseThrow();
        storage.rot(new SimulatedDisk.Bit(place.file(), (int) place.position() + place.length() - 1, 0), true);
    }

    /** Flips a bit in the directory at the end of the oldest history file. */
    public void rotADirectory() {
        storage.rotEndOfFirst("history-");
    }

    public int member() {
        return seat.member();
    }

    /** Where its present process has seen slices spend their time. */
    public StageTimes stageTimes() {
        return Objects.requireNonNull(process).stageTimes();
    }

    public NetworkCosts costs() {
        return networkCosts;
    }

    public int group() {
        return seat.groupId();
    }

    public SimulatedClock clock() {
        return clock;
    }

    public SimulatedStorage storage() {
        return storage;
    }

    Seat seat() {
        return seat;
    }

    Behaviour behaviour() {
        return behaviour;
    }

    boolean isHiddenFromApps() {
        return isHiddenFromApps;
    }

    @Nullable
    SimulatedNode process() {
        return process;
    }

    @Override
    public String toString() {
        return name;
    }
}
