package org.tallystick.ledger.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.roster.Group;

/**
 * Where each publisher stands in one partition. Each member's rows lie in one sorted array, and have a hash of their own, which
 * is kept until one of them changes. So the root costs no sorting, and what an app does makes only its own member's rows be hashed
 * again, in one pass.
 *
 * <p>The owner may keep further columns in each row, which the root does not cover. A row whose {@link #NEXT} is 0 is not part of
 * the table proper: it is there for those columns alone. A row's number holds until a row is added or {@link #compact} is called.
 */
public final class SequenceTable implements Encodable {
    public static final int NONE = -1;

    /** The key's last word. It is the only one that changes when a renewal takes a row over. */
    public static final int ID_LOW = RowKey.WORDS - 1;

    // The columns, which follow the key.
    public static final int SESSION = RowKey.WORDS;
    public static final int NEXT = SESSION + 1;
    public static final int FIRST_EXTRA = NEXT + 1;

    /** A row's number is its member, and then its place among that member's rows in so many bits. */
    private static final int PLACE_BITS = 24;

    private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;
    private static final int CELLS_PER_CACHE_LINE = 8;
    private static final int NEIGHBOURS = 2;
    private static final long[] NO_ROWS = {};

    private final int width;
    private long[][] byMember = {};
    private Digest[] hashes = {};
    private int size;

    /** One bit for each member whose hash is out of date. */
    private int staleMembers;

    public SequenceTable(Collection<SequenceEntry> entries) {
        this(entries, 0);
    }

    /** Of several entries for one row, the last counts. */
    public SequenceTable(Collection<SequenceEntry> entries, int extraColumns) {
        width = FIRST_EXTRA + extraColumns;
        // Each array is made once, as adding rows one by one would copy it each time.
        var sorted = new ArrayList<>(entries);
        sorted.sort((one, other) -> compare(one.key(), other.key()));
        for (int from = 0, to = 0; from < sorted.size(); from = to) {
            int member = sorted.get(from).key().member();
            while (to < sorted.size() && sorted.get(to).key().member() == member) {
                to++;
            }
            fill(member, sorted.subList(from, to));
        }
    }

    private void fill(int member, List<SequenceEntry> sorted) {
        makeRoomFor(member);
        byMember[member] = new long[sorted.size() * width];
        int row = (member << PLACE_BITS) - 1;
        RowKey last = null;
        for (SequenceEntry entry : sorted) {
            row += last != null && compare(entry.key(), last) == 0 ? 0 : 1;
            last = entry.key();
            setKey(row, last);
            setState(row, entry.session(), entry.nextSequence());
        }
        byMember[member] = Arrays.copyOf(byMember[member], ((row & PLACE_MASK) + 1) * width);
    }

    private void makeRoomFor(int member) {
        MalformedException.require(member < Group.MAX_SIZE, "a row names no member");
        int known = byMember.length;
        if (member >= known) {
            byMember = Arrays.copyOf(byMember, member + 1);
            hashes = Arrays.copyOf(hashes, member + 1);
            Arrays.fill(byMember, known, member + 1, NO_ROWS);
            Arrays.fill(hashes, known, member + 1, Accumulator.EMPTY_ROOT);
        }
    }

    /** 0 for IDs that share a row. */
    public static int compare(RowKey one, RowKey other) {
        return compare(one, other.name(), other.signer(), other.ending(), other.idHigh(), other.idLow());
    }

    /** The order of the keys' bytes. IDs that share a row are equal in it. */
    private static int compare(RowKey key, long name, long signer, long ending, long idHigh, long idLow) {
        if (key.name() != name) {
            return Long.compareUnsigned(key.name(), name);
        } else if (key.signer() != signer) {
            return Long.compareUnsigned(key.signer(), signer);
        } else if (key.ending() != ending) {
            return Long.compareUnsigned(key.ending(), ending);
        }
        return key.idHigh() != idHigh
                ? Long.compareUnsigned(key.idHigh(), idHigh)
                : key.isRenewable() ? 0 : Long.compareUnsigned(key.idLow(), idLow);
    }

    private long[] rowsOf(int member) {
        return member < byMember.length ? byMember[member] : NO_ROWS;
    }

    /** Names are hashes, so a row usually lies about as far into its member's rows as its name lies among all names. */
    private static int likelyPlace(long name, int count) {
        long fraction = (name << Byte.SIZE) >>> Integer.SIZE;
        return (int) ((fraction * count) >>> Integer.SIZE);
    }

    /** The key's place among its member's rows, or the complement of the place where it would go. */
    private int placeOf(RowKey key) {
        long[] cells = rowsOf(key.member());
        int low = 0;
        int high = cells.length / width - 1;
        for (int place = likelyPlace(key.name(), high + 1), tried = 1; low <= high; tried++) {
            int at = place * width;
            int order = compare(key, cells[at], cells[at + 1], cells[at + 2], cells[at + 3], cells[at + 4]);
            if (order == 0) {
                return place;
            } else if (order > 0) {
                low = place + 1;
            } else {
                high = place - 1;
            }
            // An app can choose names that defeat the guess, so after the neighbours the search halves.
            place = tried > NEIGHBOURS ? (low + high) >>> 1 : order > 0 ? low : high;
        }
        return ~low;
    }

    /** Only brings the rows at which a search for this name begins into the processor's cache. The result means nothing. */
    public long prefetch(long name) {
        long[] cells = rowsOf(RowKey.memberIn(name));
        int last = cells.length - 1;
        int at = likelyPlace(name, cells.length / width) * width;
        return last < 0
                ? 0
                : cells[Math.max(0, at - width)]
                        + cells[Math.max(0, at - 3)]
                        + cells[at + ID_LOW]
                        + cells[Math.min(last, at + width + 1)]
                        + cells[Math.min(last, at + 2 * width - 2)];
    }

    /** The same, for the rows that {@link #root} will hash. */
    public long prefetchForRoot() {
        long sum = 0;
        for (long[] cells : byMember) {
            sum += cells.length;
        }
        for (int stale = staleMembers; stale != 0; stale &= stale - 1) {
            long[] cells = byMember[Integer.numberOfTrailingZeros(stale)];
            for (int at = 0; at < cells.length; at += CELLS_PER_CACHE_LINE) {
                sum += cells[at];
            }
        }
        return sum;
    }

    /** {@link #NONE} also if another ID has the row that this one shares. */
    public int find(RowKey key) {
        int row = findShared(key);
        return row != NONE && get(row, ID_LOW) == key.idLow() ? row : NONE;
    }

    /** The row that the ID has, would take over, or has lost to a renewal. */
    public int findShared(RowKey key) {
        int place = placeOf(key);
        return place < 0 ? NONE : key.member() << PLACE_BITS | place;
    }

    /** A row that it finds keeps its {@link #ID_LOW}. */
    public int findOrAdd(RowKey key) {
        int member = key.member();
        int place = placeOf(key);
        if (place < 0) {
            place = ~place;
            makeRoomFor(member);
            long[] old = byMember[member];
            byMember[member] = new long[old.length + width];
            System.arraycopy(old, 0, byMember[member], 0, place * width);
            System.arraycopy(old, place * width, byMember[member], (place + 1) * width, old.length - place * width);
            setKey(member << PLACE_BITS | place, key);
        }
        return member << PLACE_BITS | place;
    }

    private void setKey(int row, RowKey key) {
        set(row, 0, key.name());
        set(row, 1, key.signer());
        set(row, 2, key.ending());
        set(row, 3, key.idHigh());
        set(row, ID_LOW, key.idLow());
    }

    public RowKey key(int row) {
        return new RowKey(get(row, 0), get(row, 1), get(row, 2), get(row, 3), get(row, ID_LOW));
    }

    public long get(int row, int column) {
        return byMember[row >>> PLACE_BITS][(row & PLACE_MASK) * width + column];
    }

    public void set(int row, int column, long value) {
        long[] cells = byMember[row >>> PLACE_BITS];
        int at = (row & PLACE_MASK) * width + column;
        if (column < FIRST_EXTRA && cells[at] != value) {
            staleMembers |= 1 << (row >>> PLACE_BITS);
            size += column == NEXT ? Long.signum(value) - Long.signum(cells[at]) : 0;
        }
        cells[at] = value;
    }

    private void setState(int row, long session, long nextSequence) {
        set(row, SESSION, session);
        set(row, NEXT, nextSequence);
    }

    /** 0 if the ID has no row. */
    public long nextSequence(RowKey key) {
        int row = find(key);
        return row == NONE ? 0 : get(row, NEXT);
    }

    /** Moves the slice's publisher past it, and returns the row. */
    public int add(SliceHeader slice) {
        return add(slice.publisher().rowKey(), slice.session(), slice.nextSequence());
    }

    public int add(RowKey key, long session, long nextSequence) {
        int row = findOrAdd(key);
        set(row, ID_LOW, key.idLow());
        setState(row, session, nextSequence);
        return row;
    }

    /** Moves the table past the next batch of its log. Call it only if no row is there for its extra columns alone. */
    public void add(Batch batch) {
        batch.slices().forEach(slice -> add(slice.header()));
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint != null && !checkpoint.removal().rows().isEmpty()) {
            forEachAt(checkpoint.removal().rows(), NEXT, row -> setState(row, 0, 0));
            compact(NEXT);
        }
    }

    /** Goes through the rows in order. */
    public void forEachRow(IntConsumer action) {
        for (int member = 0; member < byMember.length; member++) {
            forEachRowOf(member, action);
        }
    }

    public void forEachRowOf(int member, IntConsumer action) {
        int count = rowsHeldFor(member);
        for (int place = 0; place < count; place++) {
            action.accept(member << PLACE_BITS | place);
        }
    }

    /** All that take memory. */
    public int rowsHeldFor(int member) {
        return rowsOf(member).length / width;
    }

    /** How many of the member's rows are not 0 in this column. */
    public int countOfMember(int member, int column) {
        return count(member, 0, rowsHeldFor(member), column);
    }

    /** The same for the rows with this name. */
    public int countOfName(long name, int column) {
        return count(new RowKey(name, 0, 0, 0, 0), new RowKey(name, -1, -1, -1, -1), column);
    }

    /** The same for the rows with this key's name and signer. */
    public int countOfCredential(RowKey key, int column) {
        return count(
                new RowKey(key.name(), key.signer(), 0, 0, 0),
                new RowKey(key.name(), key.signer(), -1, -1, -1),
                column);
    }

    private int count(RowKey first, RowKey last, int column) {
        int from = placeOf(first);
        int to = placeOf(last);
        return count(first.member(), from < 0 ? ~from : from, to < 0 ? ~to : to + 1, column);
    }

    private int count(int member, int fromPlace, int toPlace, int column) {
        long[] cells = rowsOf(member);
        int count = 0;
        for (int place = fromPlace; place < toPlace; place++) {
            count += cells[place * width + column] == 0 ? 0 : 1;
        }
        return count;
    }

    /** Goes through the rows at these places, counting only those in which the column is not 0. */
    public void forEachAt(BitSet places, int column, IntConsumer action) {
        int[] place = {0};
        forEachRow(row -> {
            if (get(row, column) != 0 && places.get(place[0]++)) {
                action.accept(row);
            }
        });
    }

    /** Gives up the memory of the rows in which both {@link #NEXT} and this column are 0. */
    public void compact(int column) {
        for (int member = 0; member < byMember.length; member++) {
            long[] cells = byMember[member];
            int kept = 0;
            for (int at = 0; at < cells.length; at += width) {
                if (cells[at + NEXT] != 0 || cells[at + column] != 0) {
                    System.arraycopy(cells, at, cells, kept, width);
                    kept += width;
                }
            }
            byMember[member] = kept == cells.length ? cells : Arrays.copyOf(cells, kept);
        }
    }

    public int size() {
        return size;
    }

    public Digest root() {
        return MemberRows.rootOf(hashes());
    }

    private List<Digest> hashes() {
        for (; staleMembers != 0; staleMembers &= staleMembers - 1) {
            int member = Integer.numberOfTrailingZeros(staleMembers);
            hashes[member] = hasEntries(member)
                    ? Sha256.hash(Sha256.Domain.SEQUENCE_ROWS, out -> writeEntries(member, out))
                    : Accumulator.EMPTY_ROOT;
        }
        int count = hashes.length;
        while (count > 0 && hashes[count - 1].equals(Accumulator.EMPTY_ROOT)) {
            count--;
        }
        return List.of(Arrays.copyOf(hashes, count));
    }

    private boolean hasEntries(int member) {
        long[] cells = byMember[member];
        for (int at = 0; at < cells.length; at += width) {
            if (cells[at + NEXT] != 0) {
                return true;
            }
        }
        return false;
    }

    private void writeEntries(int member, ByteWriter out) {
        long[] cells = byMember[member];
        for (int at = 0; at < cells.length; at += width) {
            if (cells[at + NEXT] != 0) {
                int from = out.reserve(FIRST_EXTRA * Long.BYTES);
                for (int column = 0; column < FIRST_EXTRA; column++) {
                    BigEndian.putLong(out.array(), from + column * Long.BYTES, cells[at + column]);
                }
            }
        }
    }

    /** Shows whether the ID has a row, and what is in it. */
    public MemberRows prove(RowKey key) {
        var entries = new ArrayList<SequenceEntry>();
        forEachRowOf(key.member(), row -> addEntry(row, entries));
        return new MemberRows(hashes(), entries);
    }

    /** In order. */
    public List<SequenceEntry> entries() {
        var entries = new ArrayList<SequenceEntry>(size);
        forEachRow(row -> addEntry(row, entries));
        return entries;
    }

    private void addEntry(int row, List<SequenceEntry> entries) {
        if (get(row, NEXT) != 0) {
            entries.add(new SequenceEntry(key(row), get(row, SESSION), get(row, NEXT)));
        }
    }

    public static List<SequenceEntry> readEntries(ByteReader in) {
        return in.list(Limits.MAX_ROWS_PER_PARTITION, SequenceEntry::read);
    }

    /** Writes it as a list of entries. */
    @Override
    public void write(ByteWriter out) {
        out.u32(size);
        for (int member = 0; member < byMember.length; member++) {
            writeEntries(member, out);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SequenceTable that && entries().equals(that.entries());
    }

    @Override
    public int hashCode() {
        return size;
    }
}
