package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Slice;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.device.Disk;

class RestartOnAFullDiskTest {
    @TempDir
    Path folder;

    /** A pass that ran out of room leaves its draft, and opening the index takes a little room. */
    @Test
    void draftsGoBeforeTheIndexIsOpened() throws IOException {
        Files.write(folder.resolve("draft-history-000000000000"), new byte[1000]);
        var wasIndexOpened = new ArrayList<Boolean>();

        DataFolder.open(
                        folder,
                        SampleRecords.SEAT,
                        StoreOptions.TINY,
                        real -> (Disk) Proxy.newProxyInstance(
                                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                                    if (method.getName().equals("delete")) {
                                        wasIndexOpened.add(Files.exists(folder.resolve(DataFolder.INDEX)));
                                    }
                                    return method.invoke(real, arguments);
                                }),
                        _ -> {})
                .close();

        assertThat(wasIndexOpened).containsExactly(false);
    }

    /** Another program has taken the reserve. */
    @Test
    void aPassWaitsUntilItFitsAndTheNodeVotesAndStopsMeanwhile() {
        var testStore = new TestStore(1);
        testStore.options = new StoreOptions(512, 16 * Limits.KIB, 0, 256 * Limits.KIB, KeepPolicy.NEVER);
        Store crashed = testStore.start();
        var source = new BatchSource();
        ChainHead head = ChainHead.genesis(SampleRecords.ROSTER.exchange(), 7);
        for (int publisher = 0; publisher < 4; publisher++) {
            Slice slice =
                    SampleRecords.slice(7, publisher, SequenceState.NEW, List.of(new byte[150_000]), testStore.random);
            Batch batch = Batch.after(head, 0, 0, 0, 0, List.of(slice));
            head = batch.head();
            crashed.appendAndSync(source.certified(List.of(batch)));
        }
        long capacityBytes = testStore.disk.usedBytes() + 100 * Limits.KIB;

        try (Store store = Store.open(
                ReserveAndSmallMessagesTest.limited(testStore.disk, capacityBytes),
                testStore.index,
                SampleRecords.SEAT,
                testStore.options,
                Runnable::run,
                testStore.random,
                _ -> {})) {
            assertThat(store.diskSpace(1000)).isEqualTo(DiskSpace.EXHAUSTED);
            store.appendAndSync(List.of(new JournalRecord.Amnesia(false)));
            assertThat(store.isFull()).isFalse();
        }

        Store withRoom = testStore.start();
        withRoom.diskSpace(1000);
        testStore.runBackground();
        assertThat(withRoom.height(7)).isEqualTo(4);
        assertThat(withRoom.unsavedBytes()).isZero();
    }
}
