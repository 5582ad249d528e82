package org.tallystick.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.FileDisk;
import org.tallystick.storage.device.ImmutableFile;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.RocksStore;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;

/** Opens a {@link Store} on real files. */
public final class DataFolder {
    /** The subfolder that may be deleted while the node is stopped. */
    public static final String INDEX = "index";

    private DataFolder() {}

    /** Creates the folder if need be, and locks it until the store is closed. */
    public static Store open(Path folder, Seat seat, Consumer<String> notes) {
        return open(folder, seat, StoreOptions.DEFAULT, UnaryOperator.identity(), notes);
    }

    /** @param wrapDisk lets a test come between the store and its journal files */
    public static Store open(
            Path folder, Seat seat, StoreOptions options, UnaryOperator<Disk> wrapDisk, Consumer<String> notes) {
        return open(folder, seat, options, wrapDisk, () -> {}, notes);
    }

    /** @param onNewThread is the first thing that each of the store's background threads runs */
    public static Store open(
            Path folder,
            Seat seat,
            StoreOptions options,
            UnaryOperator<Disk> wrapDisk,
            Runnable onNewThread,
            Consumer<String> notes) {
        try {
            return openOn(wrapDisk.apply(FileDisk.open(folder)), folder, seat, options, onNewThread, notes);
        } catch (IOException e) {
            throw StorageException.cannotUse(folder.toString(), e);
        }
    }

    /** @param folder where its index lies */
    static Store openOn(
            Disk disk, Path folder, Seat seat, StoreOptions options, Runnable onNewThread, Consumer<String> notes) {
        var opened = new ArrayDeque<AutoCloseable>();
        opened.push(disk);
        try {
            var random = new SecureRandom();
            // Opening the index changes its files, so first make sure that they are this node's.
            FolderStamp.claim(disk, seat, random, FormatLevel.LOWEST_RUN);
            // And it takes some room, which on a full disk only the drafts can give.
            ImmutableFile.deleteDrafts(disk);
            KeyValueStore index = RocksStore.open(folder.resolve(INDEX), notes);
            opened.push(index);
            return Store.open(disk, index, seat, options, backgroundThreads(onNewThread), random, notes);
        } catch (IOException e) {
            throw closeAll(opened, StorageException.cannotUse(folder.toString(), e));
        } catch (RuntimeException e) {
            throw closeAll(opened, e);
        }
    }

    /**
     * One thread for each {@link BackgroundTask}, so that none waits for another. They end when idle, so nothing need
     * stop them.
     */
    private static Executor backgroundThreads(Runnable onNewThread) {
        ThreadFactory named = Thread.ofPlatform().daemon().name("store-", 0).factory();
        var threads = new ThreadPoolExecutor(
                BackgroundWork.MAX_TASKS,
                BackgroundWork.MAX_TASKS,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> named.newThread(() -> {
                    onNewThread.run();
                    work.run();
                }));
        threads.allowCoreThreadTimeOut(true);
        return threads;
    }

    private static RuntimeException closeAll(Iterable<AutoCloseable> opened, RuntimeException failure) {
        for (AutoCloseable resource : opened) {
            try {
                resource.close();
            } catch (Exception e) {
                failure.addSuppressed(e);
            }
        }
        return failure;
    }
}
