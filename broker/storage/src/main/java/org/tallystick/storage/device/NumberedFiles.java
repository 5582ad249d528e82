package org.tallystick.storage.device;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/** A family of files whose names are a prefix and a number, and sort by it. */
public record NumberedFiles(String prefix, int digits) {
    public String name(long number) {
        String text = Long.toString(number);
        return prefix + "0".repeat(Math.max(0, digits - text.length())) + text;
    }

    /** The numbers of those that exist, in order. */
    public List<Long> list(Disk disk) throws IOException {
        var name = Pattern.compile(Pattern.quote(prefix) + "[0-9]{" + digits + "}");
        return disk.list().stream()
                .filter(name.asMatchPredicate())
                .map(file -> Long.valueOf(file.substring(prefix.length())))
                .sorted()
                .toList();
    }
}
