package org.tallystick.simulator.machine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdSettings;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.simulator.invariant.Invariant;
import org.tallystick.simulator.world.Accident;
import org.tallystick.simulator.world.Keyring;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.archive.KeepPolicy;

/**
 * A machine's disk and index, and all that can befall them. Damage stays within the fault model: if recovery cannot see
 * that votes were lost, an honest peer must have seen one of them, and the node must hear from that peer.
 */
public final class SimulatedStorage {
    /** A copy of the disk, the index and the files beside them, to roll back to. */
    public static final class Backup {
        private final SimulatedDisk disk;
        private final SimulatedIndex index;

        private final Roster roster;
        private final List<ProvenOffence> evidence;
        private Runnable mendBucket = () -> {};

        private Backup(SimulatedDisk disk, SimulatedIndex index, Roster roster, List<ProvenOffence> evidence) {
            this.roster = roster;
            this.evidence = List.copyOf(evidence);
            this.disk = disk.copy();
            this.index = index.copy();
        }
    }

    private static final Pattern PLACE = Pattern.compile("Partition (\\d+): the (?:stored )?batch at height (\\d+)");

    private final GroupContext context;
    private final World world;
    private final Seat seat;
    private final String name;
    private final PowerSupply power = new PowerSupply();
    private final Set<Integer> surveysHeard = new HashSet<>();
    private SimulatedDisk disk = new SimulatedDisk(power, this::freeBytes);
    private SimulatedIndex index = new SimulatedIndex(power);
    private long syncMicros = 500;
    private @Nullable SharedDevice sharedDevice;
    private long longestChoreMicros = World.SECOND;
    private long writingUntilMicros;
    private Accident comingFault = Accident.POWER_LOSS;
    /** The file beside the store, in which the node keeps the latest roster. */
    private Roster roster;

    /** The other files beside the store. */
    private List<ProvenOffence> evidence = new ArrayList<>();

    private DiskSpace space = DiskSpace.ENOUGH;
    private boolean isRotten;
    private boolean hasLackedACertificate;
    private boolean isDamaged;
    private boolean hasLostVotes;
    private boolean knowsOfAmnesia;
    private boolean needsWitness;
    private @Nullable SimulatedBucket bucket;
    private boolean hasLostADisk;
    private boolean mayHoldTheOnlyCopy;
    /** The object store still has the rot in all that a restored backup does not rely on. */
    private boolean isBucketPartlyMended;

    SimulatedStorage(GroupContext context, Seat seat, String name) {
        this.context = context;
        this.world = context.world();
        this.seat = seat;
        this.roster = seat.roster();
        this.name = name;
    }

    Store openStore(Executor background, Consumer<String> notes) {
        // Both ways of making history are tried in every run.
        StoreOptions options = seat.member() % 2 == 0 ? StoreOptions.TINY : StoreOptions.TINY.with(KeepPolicy.OFTEN);
        return Store.open(
                disk,
                index,
                new Seat(roster, seat.groupId(), seat.member()),
                options,
                background,
                context.dice(),
                notes);
    }

    /** From its next start on. */
    public void useColdHistory(ColdSettings settings) {
        bucket = new SimulatedBucket(world, settings);
    }

    public @Nullable SimulatedBucket bucket() {
        return bucket;
    }

    /** Its object store is about to lose what may have left the disk. That counts as rot. */
    public void markBucketRotten() {
        isRotten = true;
        world.record(Milestone.COLD_OBJECTS_LOST, name);
    }

    void onRecovered(RecoveredState recovered) {
        isDamaged |= isRotten;
        context.checker().onRecovered(seat.member(), roster.generation().number(), recovered, isDamaged);
        knowsOfAmnesia = false;
        if (recovered.hasAmnesia()) {
            onAmnesia(true);
        }
        needsWitness = isDamaged && isSilentLoss(recovered);
        hasLostVotes |= needsWitness || recovered.hasAmnesia();
        surveysHeard.clear();
    }

    void append(Store store, List<JournalRecord> records) {
        long syncsBefore = disk.syncs();
        store.appendAndSync(records);
        if (sharedDevice != null) {
            writingUntilMicros = sharedDevice.write(records, world.nowMicros());
        }
        if (disk.syncs() > syncsBefore) {
            context.checker().onSynced(seat.member(), records);
        }
        for (JournalRecord record : records) {
            if (record instanceof JournalRecord.Amnesia(boolean isPresent)) {
                onAmnesia(isPresent);
            } else if (record instanceof JournalRecord.Resumed && isBucketPartlyMended && bucket != null) {
                // It now relies on the later objects too.
                bucket.mend();
                isBucketPartlyMended = false;
            }
        }
    }

    private void onAmnesia(boolean isPresent) {
        knowsOfAmnesia = isPresent;
        world.record(isPresent ? Milestone.AMNESIA_FOUND : Milestone.REJOINED, name);
    }

    /** A read may also fail because the object store is down. That must not be taken for a loss. */
    void onFailedRead(String failure) {
        if (bucket == null || !bucket.hasBeenDown() || !failure.contains("cold history cannot be read")) {
            Matcher named = PLACE.matcher(failure);
            onDamageFound(
                    failure,
                    named.find()
                            && isExplained(
                                    new Height(Integer.parseInt(named.group(1)), Long.parseLong(named.group(2)) - 1)));
        }
    }

    void onDamageWaiting(List<Height> places) {
        onDamageFound(places.toString(), places.stream().allMatch(this::isExplained));
    }

    /** A segment is of no use once a recovery has given up its certificate. The node must then fetch another, as after rot. */
    private boolean isExplained(Height after) {
        boolean lacksACertificate =
                bucket != null && context.checker().hasLostACertificate(after.partition(), after.height() + 1);
        hasLackedACertificate |= lacksACertificate;
        return lacksACertificate || hasExpired(after);
    }

    /** An old disk or resume point has an old trim point, and the object store has deleted what has expired since. */
    private boolean hasExpired(Height after) {
        var record = context.messageRecord();
        return bucket != null
                && hasLostADisk
                && after.height()
                        < Math.max(
                                record.trimmedHeights(after.partition()), record.lostTrimmedHeights(after.partition()));
    }

    private void onDamageFound(String damage, boolean isExplained) {
        Invariant.RECOVERY_KEEPS_WHAT_WAS_SYNCED.require(isRotten || isExplained, () -> name + " found: " + damage);
        world.record(Milestone.DAMAGED_HISTORY_FOUND, name);
    }

    /** Holds back the last survey that the node needs, until one has shown it that its disk is old. */
    boolean admitsSurvey(int peer, PeerMessage message, long boot, long recoveredCounter) {
        Heartbeat.Survey survey = message instanceof Heartbeat heartbeat ? heartbeat.survey() : null;
        if (!needsWitness || survey == null || survey.askerBoot() != boot) {
            return true;
        }
        if (context.checker().honestMembers().isHonest(peer)
                && survey.lastSeen() != null
                && survey.lastSeen().statement().counter() > recoveredCounter) {
            needsWitness = false;
        } else if (surveysHeard.size() < roster.generation().quorum() - 2) {
            surveysHeard.add(peer);
        }
        return !needsWitness || surveysHeard.contains(peer);
    }

    boolean hasLostADisk() {
        return hasLostADisk;
    }

    Roster roster() {
        return roster;
    }

    /** By the node, or by an operator who sets up a new machine. */
    public void keep(Roster later) {
        roster = Keyring.amend(roster, later);
    }

    /** For a stopped machine, as if a tool had stored its log without the roster. */
    public void loseRoster() {
        roster = seat.roster();
    }

    List<ProvenOffence> evidence() {
        return List.copyOf(evidence);
    }

    void keep(ProvenOffence offence) {
        if (evidence.stream().noneMatch(kept -> kept.fileName().equals(offence.fileName()))) {
            evidence.add(offence);
        }
    }

    void setSpace(DiskSpace space) {
        this.space = space;
    }

    private long freeBytes() {
        return switch (space) {
            case ENOUGH -> Long.MAX_VALUE;
            case LOW -> 2 * StoreOptions.TINY.reserveBytes() - 1;
            case EXHAUSTED -> 0;
        };
    }

    public long bytesOnDisk() {
        return disk.sizeBytes("");
    }

    public long bytesOfHistory() {
        return disk.sizeBytes("history-");
    }

    public long bytesInIndex() {
        return index.sizeBytes();
    }

    public long syncs() {
        return disk.syncs();
    }

    public void setSyncTime(long micros) {
        syncMicros = micros;
    }

    /** From now on that device is its only limit: the store's background work is prompt. */
    public void putOn(SharedDevice device) {
        longestChoreMicros = World.MILLISECOND;
        sharedDevice = device;
    }

    /** How much longer the last append takes, for lack of speed. */
    long writingMicros() {
        return Math.max(0, writingUntilMicros - world.nowMicros());
    }

    long drawSyncMicros() {
        return syncMicros / 2 + context.dice().around(syncMicros / 2);
    }

    long drawBackgroundMicros() {
        return context.dice().anyScale(100, longestChoreMicros);
    }

    /** Arranges for the node to stop in the midst of its writing: by a power loss, a kill or a failed sync. */
    public void failSoon(Accident how) {
        comingFault = how;
        if (how == Accident.FAILED_SYNC) {
            disk.failNextSync(true);
        } else {
            power.failAfter(
                    (int) context.dice().anyScale(1, 16) - context.dice().nextInt(2));
        }
    }

    public void cancelFailure() {
        power.restore();
        disk.failNextSync(false);
        comingFault = Accident.POWER_LOSS;
    }

    Accident takeFault() {
        return comingFault == Accident.PROCESS_KILLED ? comingFault : Accident.POWER_LOSS;
    }

    boolean hasSyncFailed() {
        return disk.hasSyncFailed();
    }

    void crash(boolean losesPower) {
        cancelFailure();
        index.crash(context.dice());
        if ((losesPower || disk.hasSyncFailed()) && disk.losePower(context.dice())) {
            world.record(Accident.TORN_WRITE, name);
        }
    }

    public Backup backUp() {
        var backup = new Backup(disk, index, roster, evidence);
        if (bucket != null) {
            backup.mendBucket = bucket.menderForABackup();
        }
        return backup;
    }

    /** For a machine that has never run. */
    void takeOver(SimulatedDisk filled, SimulatedIndex itsIndex) {
        disk = filled.copyOn(power, this::freeBytes);
        index = itsIndex.copyOn(power);
    }

    /** For a stopped machine. Like the other kinds of damage, it returns false if the fault model forbids it now. */
    public boolean wipe() {
        boolean isWiped = replaceWith(empty(), Accident.WIPED_DISK);
        // A recovery excuses only the disk that reported, so this one lacks its member's earlier votes.
        hasLostVotes |= isWiped && context.checker().hasEverSigned(seat.member());
        return isWiped;
    }

    private Backup empty() {
        return new Backup(
                new SimulatedDisk(power, this::freeBytes), new SimulatedIndex(power), seat.roster(), List.of());
    }

    /**
     * For a disaster that leaves no more than f sound members. Nobody could mend rot in the last copy, so from then on the object
     * store's rot goes with the disk. Until then it stays, and a recovery must succeed from the other members.
     */
    public void mayComeToHoldTheOnlyCopy() {
        mayHoldTheOnlyCopy = true;
    }

    /** Like {@link #wipe}, but with or without a witness. Without one the node hears too few surveys to vote before a recovery. */
    public void loseAll() {
        force(empty(), Accident.WIPED_DISK);
        if (bucket != null && isRotten && mayHoldTheOnlyCopy) {
            bucket.mend();
        }
    }

    public void loseAllSince(Backup backup) {
        force(backup, Accident.ROLLED_BACK_DISK);
        if (mayHoldTheOnlyCopy) {
            backup.mendBucket.run();
            isBucketPartlyMended = isRotten;
        }
    }

    private void force(Backup backup, Accident accident) {
        onDamaged(recoverCopyOf(backup));
        world.record(accident, name);
        install(backup);
    }

    /** For a stopped machine. */
    public boolean rollBackTo(Backup backup) {
        return replaceWith(backup, Accident.ROLLED_BACK_DISK);
    }

    private boolean replaceWith(Backup backup, Accident accident) {
        if (!admitDamage(backup, accident, true)) {
            return false;
        }
        install(backup);
        return true;
    }

    private void install(Backup backup) {
        hasLostADisk = true;
        isRotten |= bucket != null && bucket.hasSpoilt();
        disk = backup.disk.copy();
        index = backup.index.copy();
        roster = backup.roster;
        evidence = new ArrayList<>(backup.evidence);
    }

    public boolean rot(boolean isRunning) {
        if (context.dice().chance(0.2) && index.rot(context.dice())) {
            isRotten = true;
            world.record(Accident.BIT_ROT, name);
            return true;
        }
        return disk.anyBit(context.dice()).map(bit -> rot(bit, isRunning)).orElse(false);
    }

    void rotEndOfFirst(String namePrefix) {
        rot(disk.lastBitOfFirst(namePrefix), true);
    }

    /** For a stopped machine. The store must rebuild it. */
    public void loseIndex() {
        index.clear();
    }

    boolean rot(SimulatedDisk.Bit bit, boolean isRunning) {
        Backup rotten = backUp();
        rotten.disk.flip(bit);
        if (!admitDamage(rotten, Accident.BIT_ROT, !isRunning)) {
            return false;
        }
        world.trace(name, bit::toString);
        disk.flip(bit);
        isRotten = true;
        return true;
    }

    /** Tries recovery on a copy, to learn what the node would be left with. */
    private RecoveredState recoverCopyOf(Backup damaged) {
        cancelFailure();
        return Store.open(
                        damaged.disk.copy(),
                        damaged.index.copy(),
                        new Seat(roster, seat.groupId(), seat.member()),
                        StoreOptions.TINY,
                        _ -> {},
                        context.dice(),
                        _ -> {})
                .recovered();
    }

    private void onDamaged(RecoveredState left) {
        isDamaged = true;
        knowsOfAmnesia = false;
        context.checker().onDamaged(seat.member(), left);
    }

    private boolean admitDamage(Backup damaged, Accident accident, boolean isStopped) {
        RecoveredState left = recoverCopyOf(damaged);
        if (isSilentLoss(left) && !(isStopped && isWitnessedAbove(left.counter()))) {
            return false;
        }
        if (isStopped) {
            onDamaged(left);
        }
        world.record(accident, name);
        return true;
    }

    private boolean isSilentLoss(RecoveredState left) {
        return !left.hasAmnesia() && left.counter() < context.checker().highestCounterSentBy(seat.member());
    }

    private boolean isWitnessedAbove(long counter) {
        return context.network().machines().stream()
                .filter(peer -> peer.isHonest() && !peer.storage().isImpaired() && peer.member() != seat.member())
                .filter(peer -> context.checker().honestMembers().isStaying(peer.member()))
                .anyMatch(peer -> context.checker().counterWitnessed(peer.member(), seat.member()) > counter);
    }

    /** It may have forgotten votes, and has not been seen to vote in every partition since. */
    public boolean isDamaged() {
        return isDamaged;
    }

    public boolean mayNeedAWitness() {
        return isDamaged && !knowsOfAmnesia;
    }

    /** Whether damage has cost it a vote, as of its last start, and it has not been seen to vote everywhere since. */
    public boolean hasLostVotes() {
        return isDamaged && hasLostVotes;
    }

    /** A recovery has excused what it forgot. It stays damaged until it votes, since it may not hold the bases yet. */
    public void markExcused() {
        hasLostVotes = false;
    }

    public void markRecovered() {
        isDamaged = false;
        hasLostVotes = false;
    }

    public boolean owesARepair() {
        return isRotten || hasLackedACertificate;
    }

    public boolean isRotten() {
        return isRotten;
    }

    public boolean isImpaired() {
        return isDamaged || isRotten;
    }
}
