package org.tallystick.cold.segment;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A segment's name. It says where the segment lies, so there is no manifest, and a partition's names sort by their last height.
 *
 * @param afterHeight the height before its first batch
 * @param lastMillis the time of its last batch
 * @param recovery the last one that the node's log had gone on from
 * @param directoryBytes the length of its sealed directory, which comes first
 * @param lastHash the first word of its last batch's hash, so that a rival branch has other names
 */
public record SegmentName(
        int partition,
        long afterHeight,
        long lastHeight,
        long lastMillis,
        int recovery,
        int directoryBytes,
        long lastHash) {
    private static final HexFormat HEX = HexFormat.of();

    /** It allows no negative number, and no directory of 64 MiB. */
    private static final Pattern FORM = Pattern.compile(
            "([0-3]X{15})-([0-3]X{15})-([0-3]X{15})-(X{4})-(0[0-3]X{6})-(X{16})".replace("X", "[0-9a-f]"));

    /** It sorts just before the names of the segments that end at this height or later. */
    public static String justBefore(long height) {
        return HEX.toHexDigits(height);
    }

    /** Empty for any other object that lies in the partition's folder. */
    public static Optional<SegmentName> parse(int partition, String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        var name = new SegmentName(
                partition,
                HexFormat.fromHexDigitsToLong(parts.group(2)),
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                HexFormat.fromHexDigitsToLong(parts.group(3)),
                HexFormat.fromHexDigits(parts.group(4)),
                HexFormat.fromHexDigits(parts.group(5)),
                HexFormat.fromHexDigitsToLong(parts.group(6)));
        return name.afterHeight < name.lastHeight && name.directoryBytes > 0 ? Optional.of(name) : Optional.empty();
    }

    public boolean holds(long height) {
        return afterHeight < height && height <= lastHeight;
    }

    /** Within its partition's folder. */
    public String text() {
        return String.join(
                "-",
                justBefore(lastHeight),
                HEX.toHexDigits(afterHeight),
                HEX.toHexDigits(lastMillis),
                HEX.toHexDigits((short) recovery),
                HEX.toHexDigits(directoryBytes),
                HEX.toHexDigits(lastHash));
    }
}
