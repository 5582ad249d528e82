package org.tallystick.cold;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.Seal;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.LogStart;
import org.tallystick.storage.DataFolder;
import org.tallystick.storage.Store;
import org.tallystick.storage.StoreOptions;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.FileDisk;
import org.tallystick.storage.device.RocksStore;
import org.tallystick.storage.journal.FolderStamp;

/** A real store with cold history, which follows a peer's log. Its time and its chores are in the test's hands. */
final class ColdNode implements AutoCloseable {
    static final ColdSettings SETTINGS = new ColdSettings(600_000, 10_000, 256 * Limits.KIB, 20_000, 0, 1);
    static final Seal SEAL = new Seal(List.of(new byte[Seal.KEY_BYTES]));
    private static final StoreOptions SIZES =
            new StoreOptions(4 * Limits.KIB, 128 * Limits.KIB, 0, 256 * Limits.KIB).with(KeepPolicy.NEVER);

    final Store store;
    final List<String> warnings = new ArrayList<>();
    int repairsAtATime = 100;
    boolean isCatchingUp;
    private final PeersLog peer;
    private final List<ColdHistory.Chore> chores = new ArrayList<>();
    private @Nullable ColdHistory cold;
    private int flushesTaken;
    private long nowMillis;

    ColdNode(Path folder, PeersLog peer, @Nullable ObjectStore objects, Seal seal) throws IOException {
        this.peer = peer;
        Disk disk = FileDisk.open(folder);
        FolderStamp.claim(disk, peer.seat(), new Random(1));
        store = Store.open(
                disk,
                RocksStore.open(folder.resolve(DataFolder.INDEX), _ -> {}),
                peer.seat(),
                SIZES,
                Runnable::run,
                new Random(1),
                _ -> {});
        if (objects != null) {
            cold = new ColdHistory(new ColdStore(objects, seal, SETTINGS), peer.seat(), store, warnings::add);
            chores.addAll(cold.surveys(() -> isCatchingUp));
            chores.addAll(cold.chores(peer.seat()::roster, () -> Long.MAX_VALUE, () -> isCatchingUp));
        }
    }

    ColdHistory cold() {
        return Objects.requireNonNull(cold);
    }

    void follow() {
        peer.flushes.subList(flushesTaken, peer.flushes.size()).forEach(store::appendAndSync);
        flushesTaken = peer.flushes.size();
    }

    @Nullable
    ResumePoint resumePoint() {
        var found = new AtomicReference<@Nullable ResumePoint>();
        cold().findResumePoint(PeersLog.PARTITION, found::set, () -> {});
        return found.get();
    }

    /** Lets so much time pass, and does all that is due by then: its chores, repairs from the peer, and freeing space. */
    void pass(long millis) {
        nowMillis += millis;
        peer.clockMillis += millis;
        for (int round = 0; round < 3; round++) {
            for (ColdHistory.Chore chore : chores) {

                for (int steps = 0; steps < 100 && chore.step(nowMillis, peer.clockMillis) == 0; ) {
                    steps++;
                }
            }
            repair();
            store.diskSpace(1000);
        }
    }

    void repair() {
        for (int tries = 0; tries < repairsAtATime && !store.damage().isEmpty(); tries++) {
            Height after = store.damage().getFirst();
            LogStart start = after.height() < peer.store.startHeight(after.partition())
                    ? peer.store.logStart(after.partition()).orElseThrow()
                    : null;
            long from = start == null ? after.height() : start.snapshot().height();
            store.repair(peer.store.read(after.partition(), from, 100_000).orElseThrow(), start);
        }
    }

    long firstOnDisk() {
        return store.localLog().nextOnDisk(PeersLog.PARTITION, 0);
    }

    @Override
    public void close() {
        store.close();
    }
}
