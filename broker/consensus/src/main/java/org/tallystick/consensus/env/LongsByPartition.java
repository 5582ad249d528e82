package org.tallystick.consensus.env;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A number for each partition. IDs come in runs, with wide gaps after a recovery, so the numbers lie in small pages. That takes a
 * quarter of a hash table's cache, and a look at many partitions in their order reads each page once.
 */
public final class LongsByPartition {
    private static final int PAGE_BITS = 6;
    private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

    private final Int2ObjectHashMap<long[]> pages = new Int2ObjectHashMap<>();
    private final long absent;

    /** @param absent the number of a partition that has been given none */
    public LongsByPartition(long absent) {
        this.absent = absent;
    }

    public long get(int partition) {
        long[] page = pages.get(partition >>> PAGE_BITS);
        return page == null ? absent : page[partition & PAGE_MASK];
    }

    public void put(int partition, long value) {
        long[] page = pages.get(partition >>> PAGE_BITS);
        if (page == null) {
            page = new long[PAGE_MASK + 1];
            Arrays.fill(page, absent);
            pages.put(partition >>> PAGE_BITS, page);
        }
        page[partition & PAGE_MASK] = value;
    }

    /** Those that have a number, in no order. */
    public IntStream partitions() {
        return pages.keySet().stream()
                .flatMapToInt(page -> IntStream.rangeClosed(page << PAGE_BITS, page << PAGE_BITS | PAGE_MASK))
                .filter(partition -> get(partition) != absent);
    }
}
