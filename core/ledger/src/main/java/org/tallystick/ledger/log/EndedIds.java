package org.tallystick.ledger.log;

import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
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
 * @param listed their credentials by rising fingerprint, while there are few
 * @param filter a Bloom filter of the fingerprints, once there are more
 */
public record EndedIds(long lastExpiryMillis, long instances, List<Listed> listed, BitSet filter) implements Encodable {
    public static final EndedIds NONE = new EndedIds(0, 0, List.of(), new BitSet());

    static final int MOST_LISTED = 16;

    private static final int FILTER_BITS = 512;
    private static final int BITS_PER_PLACE = Integer.numberOfTrailingZeros(FILTER_BITS);
    private static final int PLACES = 3;

    private static final long MINUTE_MILLIS = 60_000;

    /** The byte form in which all credentials share the latest expiry. Level 1 had no other. */
    private static final int ONE_EXPIRY = 0;

    private static final int WITH_MINUTES = 1;

    /** @param lastExpiryMinute its own, rounded up, so that another credential's distant expiry does not bar it for good (P8) */
    public record Listed(int fingerprint, int lastExpiryMinute) {}

    public static EndedIds of(RowKey key) {
        long expiryMillis = key.isNamed() ? 0 : key.expiresAtMillis();
        return new EndedIds(
                expiryMillis,
                key.isNamed() ? key.instance() + 1 : 0,
                List.of(new Listed(fingerprintOf(key), minuteOf(expiryMillis))),
                new BitSet());
    }

    private static int minuteOf(long millis) {
        return (int) Math.min(Integer.MAX_VALUE, (millis + MINUTE_MILLIS - 1) / MINUTE_MILLIS);
    }

    private static int fingerprintOf(RowKey key) {
        return (int) (key.name() ^ key.signer()) & Integer.MAX_VALUE;
    }

    private static IntStream placesOf(int fingerprint) {
        return IntStream.range(0, PLACES).map(i -> (fingerprint >>> (i * BITS_PER_PLACE)) % FILTER_BITS);
    }

    public boolean covers(RowKey key) {
        int fingerprint = fingerprintOf(key);
        int minute = key.isNamed() ? 0 : minuteOf(key.expiresAtMillis());
        return (key.isNamed() ? key.instance() < instances : key.expiresAtMillis() <= lastExpiryMillis)
                && (listed.stream().anyMatch(one -> one.fingerprint == fingerprint && minute <= one.lastExpiryMinute)
                        || (!filter.isEmpty() && placesOf(fingerprint).allMatch(filter::get)));
    }

    /** The result does not depend on the order in which IDs are added. */
    public EndedIds and(EndedIds other) {
        long expiry = Math.max(lastExpiryMillis, other.lastExpiryMillis);
        long mostInstances = Math.max(instances, other.instances);
        var minutes = new TreeMap<Integer, Integer>();
        Stream.concat(listed.stream(), other.listed.stream())
                .forEach(one -> minutes.merge(one.fingerprint, one.lastExpiryMinute, Math::max));
        List<Listed> all = minutes.entrySet().stream()
                .map(one -> new Listed(one.getKey(), one.getValue()))
                .toList();
        var bits = new BitSet();
        bits.or(filter);
        bits.or(other.filter);
        if (bits.isEmpty() && all.size() <= MOST_LISTED) {
            return new EndedIds(expiry, mostInstances, all, bits);
        }
        all.forEach(one -> placesOf(one.fingerprint).forEach(bits::set));
        return new EndedIds(expiry, mostInstances, List.of(), bits);
    }

    public static EndedIds read(ByteReader in) {
        long lastExpiryMillis = in.u64();
        long instances = in.u64();
        int form = in.u16();
        boolean statesMinutes = form == WITH_MINUTES;
        int count = in.u16();
        MalformedException.require(count <= MOST_LISTED, "a list is too long");
        List<Listed> listed =
                in.repeat(count, one -> new Listed(one.u32(), statesMinutes ? one.u32() : minuteOf(lastExpiryMillis)));
        byte[] filter = in.bytes(FILTER_BITS / Byte.SIZE);
        MalformedException.require(filter.length == 0 || filter[filter.length - 1] != 0, "a filter ends in a zero");
        var ids = new EndedIds(lastExpiryMillis, instances, listed, BitSet.valueOf(filter));
        MalformedException.require(form == ids.form(), "a set of credentials has the wrong form");
        return ids;
    }

    private int form() {
        return listed.stream().allMatch(one -> one.lastExpiryMinute == minuteOf(lastExpiryMillis))
                ? ONE_EXPIRY
                : WITH_MINUTES;
    }

    @Override
    public void write(ByteWriter out) {
        int form = form();
        out.i64(lastExpiryMillis).i64(instances).u16(form).u16(listed.size());
        for (Listed one : listed) {
            out.u32(one.fingerprint);
            if (form == WITH_MINUTES) {
                out.u32(one.lastExpiryMinute);
            }
        }
        out.bytes(filter.toByteArray());
    }
}
