package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.gateway.claim.MarkWrites.Mark;
import org.tallystick.ledger.log.Limits;

class MarkWritesTest {
    private final MarkWrites writes = new MarkWrites();
    private final Map<Long, Mark> all = new HashMap<>();
    private final List<byte[]> log = new ArrayList<>();
    private long recovery;
    private long count;

    @Test
    void afterEveryWriteASuccessorFindsJustTheMarksThatAreThere() {
        var random = new Random(1);
        for (int write = 0; write < 2_000; write++) {
            for (int change = random.nextInt(write % 100 == 0 ? 400 : 4); change >= 0; change--) {
                long key = random.nextInt(500);
                if (random.nextInt(3) == 0) {
                    all.remove(key);
                } else {
                    set(key);
                }
            }
            assertThat(write()).isTrue();

            assertThat(valuesOf(inherited())).isEqualTo(valuesOf(all));
        }
    }

    /** 900 producers that pause between sends to 12 partitions. All their marks take 389 KB. */
    @Test
    void writesStaySmallWhileManyMarksChange() {
        LongStream.range(0, 10_800).forEach(this::set);
        for (long key = 0; key < 1_000; key++) {
            all.remove(key);
            set(10_800 + key);
            write();
        }

        assertThat(log.stream().mapToLong(value -> value.length).sum() / log.size())
                .isLessThan(8 * Limits.KIB);
    }

    @Test
    void theMostMarksFitOneWrite() {
        LongStream.range(0, Marks.MAX_MARKS).forEach(this::set);

        assertThat(writes.encode(all).length).isLessThan(Limits.MIB);
    }

    @Test
    void aWriteAfterARecoveryDoesNotRestOnOneFromBefore() {
        writeABaseAndAChange();
        log.set(0, new byte[] {42});
        recovery++;

        assertThat(write()).isFalse();
        assertThat(inherited())
                .as("whatever lies there now is not read as marks")
                .containsOnlyKeys(100L);

        assertThat(write()).isTrue();
        assertThat(valuesOf(inherited())).isEqualTo(valuesOf(all));
    }

    @Test
    void aBaseThatCannotBeReadIsNotTakenForAnEmptyOne() {
        writeABaseAndAChange();

        assertThat(MarkWrites.read(
                        latest(), _ -> CompletableFuture.failedFuture(ClientException.outcomeUnknown("no answer"))))
                .isCompletedExceptionally();
    }

    private void writeABaseAndAChange() {
        LongStream.range(0, 100).forEach(this::set);
        write();
        set(100);
        write();
    }

    private void set(long key) {
        byte[] value =
                ByteBuffer.allocate(MarkWrites.MAX_VALUE_BYTES).putLong(count++).array();
        all.put(key, new Mark(key, value, Long.MAX_VALUE));
    }

    private boolean write() {
        log.add(writes.encode(all));
        return writes.onWritten(latest());
    }

    private Version latest() {
        return new Version(log.size(), log.size() - 1, 0, recovery, log.getLast());
    }

    private Map<Long, Mark> inherited() {
        return MarkWrites.read(
                        latest(), offset -> CompletableFuture.completedFuture(Optional.of(log.get((int) offset))))
                .join();
    }

    private static Map<Long, ByteBuffer> valuesOf(Map<Long, Mark> marks) {
        return marks.values().stream().collect(Collectors.toMap(Mark::key, mark -> ByteBuffer.wrap(mark.value())));
    }
}
