package org.tallystick.ledger.log;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;

/**
 * Covers some of one member's publisher IDs by their credentials, in a bounded size (P9). It may cover too many, and never too few.
 *
 * @param lastExpiryMillis the latest at which any of them expires, or 0. No ID that expires later is covered
 * @param instances how many instances of a named ID it covers, from 0 on
 * @param listed the fingerprints of their credentials in rising order, while there are few
 * @param filter a Bloom filter of those fingerprints, once there are more
 */
public record EndedIds(long lastExpiryMillis, long instances, List<Integer> listed, BitSet filter)
        implements Encodable {
    public static final EndedIds NONE = new EndedIds(0, 0, List.of(), new BitSet());

    static final int MOST_LISTED = 16;

    private static final int FILTER_BITS = 512;
    private static final int BITS_PER_PLACE = Integer.numberOfTrailingZeros(FILTER_BITS);
    private static final int PLACES = 3;

    public static EndedIds of(RowKey key) {
        return new EndedIds(
                key.isNamed() ? 0 : key.expiresAtMillis(),
                key.isNamed() ? key.instance() + 1 : 0,
                List.of(fingerprintOf(key)),
                new BitSet());
    }

    private static int fingerprintOf(RowKey key) {
        return (int) (key.name() ^ key.signer()) & Integer.MAX_VALUE;
    }

    private static IntStream placesOf(int fingerprint) {
        return IntStream.range(0, PLACES).map(i -> (fingerprint >>> (i * BITS_PER_PLACE)) % FILTER_BITS);
    }

    public boolean covers(RowKey key) {
        int fingerprint = fingerprintOf(key);
        return (key.isNamed() ? key.instance() < instances : key.expiresAtMillis() <= lastExpiryMillis)
                && (listed.contains(fingerprint)
                        || (!filter.isEmpty() && placesOf(fingerprint).allMatch(filter::get)));
    }

    /** The result does not depend on the order in which IDs are added. */
    public EndedIds and(EndedIds other) {
        long expiry = Math.max(lastExpiryMillis, other.lastExpiryMillis);
        long mostInstances = Math.max(instances, other.instances);
        List<Integer> all = Stream.concat(listed.stream(), other.listed.stream())
                .distinct()
                .sorted()
                .toList();
        var bits = new BitSet();
        bits.or(filter);
        bits.or(other.filter);
        if (bits.isEmpty() && all.size() <= MOST_LISTED) {
            return new EndedIds(expiry, mostInstances, all, bits);
        }
        all.forEach(fingerprint -> placesOf(fingerprint).forEach(bits::set));
        return new EndedIds(expiry, mostInstances, List.of(), bits);
    }

    public static EndedIds read(ByteReader in) {
        long lastExpiryMillis = in.u64();
        long instances = in.u64();
        List<Integer> listed = in.list(MOST_LISTED, ByteReader::u32);
        byte[] filter = in.bytes(FILTER_BITS / Byte.SIZE);
        MalformedException.require(filter.length == 0 || filter[filter.length - 1] != 0, "a filter ends in a zero");
        return new EndedIds(lastExpiryMillis, instances, listed, BitSet.valueOf(filter));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(lastExpiryMillis).i64(instances).u32(listed.size());
        listed.forEach(out::u32);
        out.bytes(filter.toByteArray());
    }
}
