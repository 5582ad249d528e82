package org.tallystick.cold;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallystick.ledger.crypto.Digest;

/**
 * A segment's key. It says where the segment lies, so there is no manifest, and a partition's keys sort by their last height.
 *
 * @param afterHeight the height before its first batch
 */
public record SegmentName(int partition, long afterHeight, long lastHeight, long nextOffset, Digest lastHash) {
    private static final Pattern FORM = Pattern.compile(
            "([0-7]\\p{XDigit}{7})/([0-3]\\p{XDigit}{15})-([0-3]\\p{XDigit}{15})-([0-3]\\p{XDigit}{15})-(\\p{XDigit}{64})");

    static String folderOf(int partition) {
        return "%08x/".formatted(partition);
    }

    /** It sorts just before the keys of the segments that end at this height or later. */
    static String justBefore(int partition, long height) {
        return folderOf(partition) + "%016x".formatted(height);
    }

    /** Empty for any other object that lies in the bucket. */
    static Optional<SegmentName> parse(String key) {
        Matcher parts = FORM.matcher(key);
        return parts.matches()
                ? Optional.of(new SegmentName(
                        Integer.parseInt(parts.group(1), 16),
                        Long.parseLong(parts.group(3), 16),
                        Long.parseLong(parts.group(2), 16),
                        Long.parseLong(parts.group(4), 16),
                        Digest.fromHex(parts.group(5))))
                : Optional.empty();
    }

    public String key() {
        return justBefore(partition, lastHeight)
                + "-%016x-%016x-".formatted(afterHeight, nextOffset)
                + HexFormat.of().formatHex(lastHash.encode());
    }
}
