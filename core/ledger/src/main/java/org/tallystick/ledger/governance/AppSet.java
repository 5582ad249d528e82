package org.tallystick.ledger.governance;

import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Names;

/**
 * A set of apps: everyone's, or those listed as {@code member} (all its apps) or {@code member/app}. Members go by name, so
 * one that takes another's seat inherits nothing. It covers no guest: see {@link GuestRights}. Immutable.
 */
public final class AppSet implements Encodable {
    public static final int MAX_ENTRIES = 256;

    private static final String ALL = "*";

    public static final AppSet EVERYONE = of(ALL);
    public static final AppSet NOBODY = of();

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record LastRead(byte[] bytes, AppSet set) {}

    /** Topics and their grants mostly repeat one list. Shared without a lock: it is immutable, and a lost one is only read again. */
    private static @Nullable LastRead lastRead;

    /**
     * The sorted entries, with commas between. Every replayer keeps every proposal for ever, so a list must take little more
     * memory than it does in the log, and showing it must copy nothing.
     */
    private final String text;

    private final int[] ends;
    private final boolean isEveryone;

    private AppSet(List<String> entries) {
        MalformedException.require(entries.size() <= MAX_ENTRIES, "a list of apps may have 256 entries");
        isEveryone = entries.equals(List.of(ALL));
        text = String.join(",", entries);
        ends = new int[entries.size()];
        for (int i = 0; i < ends.length; i++) {
            MalformedException.require(
                    isEveryone || Arrays.stream(entries.get(i).split("/", 2)).allMatch(Names::isValid),
                    "a list of apps is '*' alone, or has entries such as MEMBER and MEMBER/APP");
            ends[i] = startOf(i) + entries.get(i).length();
        }
    }

    private int startOf(int entry) {
        return entry == 0 ? 0 : ends[entry - 1] + 1;
    }

    public static AppSet of(String... entries) {
        return of(List.of(entries));
    }

    public static AppSet of(List<String> entries) {
        return new AppSet(entries.stream().distinct().sorted().toList());
    }

    /** Reads entries with commas between them. An empty text is nobody. */
    public static AppSet parse(String text) {
        return text.isBlank() ? NOBODY : of(text.strip().split(" *, *", -1));
    }

    public List<String> entries() {
        return IntStream.range(0, ends.length)
                .mapToObj(i -> text.substring(startOf(i), ends[i]))
                .toList();
    }

    public boolean isEveryone() {
        return isEveryone;
    }

    public boolean includes(String member, String app) {
        return isEveryone || lists(member) || lists(member + "/" + app);
    }

    /** Whether the member has the right at all. It could issue a credential under any name that is listed for it. */
    public boolean includesAnAppOf(String member) {
        int next = search(member + "/");
        return isEveryone || lists(member) || (~next < ends.length && text.startsWith(member + "/", startOf(~next)));
    }

    private boolean lists(String entry) {
        return search(entry) >= 0;
    }

    /** Its index, or else the complement of the index that it would have. */
    private int search(String entry) {
        int low = 0;
        int high = ends.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = CharSequence.compare(entry, CharBuffer.wrap(text, startOf(middle), ends[middle]));
            if (order == 0) {
                return middle;
            }
            if (order < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return ~low;
    }

    /** True if it has no app that the other lacks, whatever apps and members may come. */
    public boolean isWithin(AppSet other) {
        return other.isEveryone
                || entries().stream().allMatch(entry -> other.lists(entry) || other.lists(memberIn(entry)));
    }

    /** The members that it names. */
    public Stream<String> members() {
        return isEveryone
                ? Stream.empty()
                : entries().stream().map(AppSet::memberIn).distinct().sorted();
    }

    private static String memberIn(String entry) {
        return entry.split("/", 2)[0];
    }

    public static AppSet read(ByteReader in) {
        LastRead last = lastRead;
        if (last != null && in.skipIfNext(last.bytes)) {
            return last.set;
        }
        int start = in.position();
        AppSet read = decode(in);
        if (!read.isEveryone && read.ends.length > 0) {
            lastRead = new LastRead(in.copyFrom(start), read);
        }
        return read;
    }

    private static AppSet decode(ByteReader in) {
        List<String> entries = in.list(MAX_ENTRIES, entry -> entry.string(2 * Names.MAX_LENGTH + 1));
        AppSet appSet = of(entries);
        MalformedException.require(appSet.entries().equals(entries), "a list of apps must be sorted, without repeats");
        return appSet.isEveryone ? EVERYONE : entries.isEmpty() ? NOBODY : appSet;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(ends.length);
        entries().forEach(out::string);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AppSet that && text.equals(that.text);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    /** A bracket is in no name, so no member can be called so as to be mistaken for either. */
    @Override
    public String toString() {
        return isEveryone ? "(everyone)" : text.isEmpty() ? "(nobody)" : text;
    }
}
