package org.tallystick.cli;

import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads groups as {@link StatusTables#rangesOf} writes them. */
final class GroupList {
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,4})(?:-([0-9]{1,4}))?");

    private GroupList() {}

    /** In rising order. */
    static List<Integer> parse(String option, String text) {
        var groups = new TreeSet<Integer>();
        for (String part : text.split(",", -1)) {
            Matcher range = RANGE.matcher(part.strip());
            if (!range.matches() || lastOf(range) < Integer.parseInt(range.group(1))) {
                throw new CommandException(
                        "Nothing was done. " + option + " takes the groups' numbers, such as 2 or 0-3,7.");
            }
            IntStream.rangeClosed(Integer.parseInt(range.group(1)), lastOf(range))
                    .forEach(groups::add);
        }
        return List.copyOf(groups);
    }

    private static int lastOf(Matcher range) {
        return Integer.parseInt(range.group(range.group(2) == null ? 1 : 2));
    }
}
