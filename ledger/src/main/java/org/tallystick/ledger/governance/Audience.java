package org.tallystick.ledger.governance;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Names;

/**
 * A set of apps: everyone's, or those listed as {@code member} (all its apps) or {@code member/app}. Members go by name, so
 * one that takes another's seat inherits nothing. Immutable.
 */
public final class Audience implements Encodable {
    public static final int MAX_ENTRIES = 256;

    private static final String ALL = "*";

    public static final Audience EVERYONE = of(ALL);
    public static final Audience NOBODY = of();

    private final List<String> entries;
    private final boolean isEveryone;
    private final Map<String, Set<String>> appsByMember = new HashMap<>();

    private Audience(List<String> entries) {
        MalformedException.require(entries.size() <= MAX_ENTRIES, "a list of apps may have 256 entries");
        this.entries = entries;
        isEveryone = entries.equals(List.of(ALL));
        for (String entry : isEveryone ? List.<String>of() : entries) {
            String[] names = entry.split("/", 2);
            MalformedException.require(
                    Arrays.stream(names).allMatch(Names::isValid),
                    "a list of apps is '*' alone, or has entries such as MEMBER and MEMBER/APP");
            appsByMember.computeIfAbsent(names[0], member -> new HashSet<>()).add(names.length == 1 ? ALL : names[1]);
        }
    }

    public static Audience of(String... entries) {
        return of(List.of(entries));
    }

    public static Audience of(List<String> entries) {
        return new Audience(entries.stream().distinct().sorted().toList());
    }

    public List<String> entries() {
        return entries;
    }

    public boolean isEveryone() {
        return isEveryone;
    }

    public boolean includes(String member, String app) {
        if (isEveryone) {
            return true;
        }
        Set<String> apps = appsByMember.get(member);
        return apps != null && (apps.contains(ALL) || apps.contains(app));
    }

    /** True if it has no app that the other lacks, whatever apps and members may come. */
    public boolean isWithin(Audience other) {
        return isEveryone
                ? other.isEveryone
                : appsByMember.entrySet().stream()
                        .allMatch(entry ->
                                entry.getValue().stream().allMatch(app -> other.includes(entry.getKey(), app)));
    }

    /** The members that it names. */
    Stream<String> members() {
        return appsByMember.keySet().stream().sorted();
    }

    public static Audience read(ByteReader in) {
        List<String> entries = in.list(MAX_ENTRIES, entry -> entry.string(2 * Names.MAX_LENGTH + 1));
        Audience audience = of(entries);
        MalformedException.require(audience.entries.equals(entries), "a list of apps must be sorted, without repeats");
        return audience.isEveryone ? EVERYONE : audience;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(entries.size());
        entries.forEach(out::string);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Audience that && entries.equals(that.entries);
    }

    @Override
    public int hashCode() {
        return entries.hashCode();
    }

    /** A bracket is in no name, so no member can be called so as to be mistaken for either. */
    @Override
    public String toString() {
        return isEveryone ? "(everyone)" : entries.isEmpty() ? "(nobody)" : String.join(",", entries);
    }
}
