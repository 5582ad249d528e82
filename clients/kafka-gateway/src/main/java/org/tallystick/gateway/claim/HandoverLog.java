package org.tallystick.gateway.claim;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/**
 * Short entries that the app's next gateway must know, each for a limited time. They are written as part of the {@link
 * ServingClaim}, so a gateway that has been replaced can add none.
 *
 * <p>A write holds the newest entries, and the offsets of the earlier writes that hold the rest. So it stays small however
 * many there are. The claim's thread does all the work.
 */
public final class HandoverLog {
    /** An entry is kept until its time has passed, or this many have followed it. What must last longer is appended again. */
    public static final int MAX_ENTRIES = 200_000;

    /** P4: Connect and MirrorMaker retry without end. So the newest entries, as many as a takeover reads in two rounds, are kept for this long after their time. */
    public static final Duration SPARED_FOR = Duration.ofDays(1);

    /** The values that every write repeats. With the most entries that a write can have, they still fit the register. */
    public enum Note {
        CONSUMERS(256 * Limits.KIB),
        STAMPS(64 * Limits.KIB),
        RECOVERY(LostRuns.MAX_BYTES),
        RECOVERY_OF_MARKS(LostRuns.MAX_BYTES),
        LOST_TAKEOVER(LostRuns.MAX_BYTES),
        /** A value of format level 1 ends before it. */
        OTHER_KEYS(LostRuns.MAX_BYTES),
        LAST_UNDOUBTED_WRITE(Long.BYTES);

        public final int maxBytes;

        Note(int maxBytes) {
            this.maxBytes = maxBytes;
        }
    }

    private static final int ENTRIES_PER_PAGE = 200;

    /** A page also ends at so many that are past their time, or each write of a quiet app would repeat a day's. */
    private static final int SPARED_ENTRIES_PER_PAGE = 4;

    private static final int MAX_ENTRIES_PER_WRITE = 2000;
    private static final int MAX_ENTRY_BYTES_PER_WRITE = 600 * Limits.KIB;

    /** A member that does not answer costs each read a wait, and there may be a thousand. This many are still no flood. */
    private static final int PAGES_AT_ONCE = 16;

    private record Entry(byte[] bytes, long keepUntilMillis) implements Encodable {
        static Entry read(ByteReader in) {
            return new Entry(in.bytes(Limits.KIB), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.bytes(bytes).i64(keepUntilMillis);
        }
    }

    /** The entries of an earlier write, which later ones do not repeat. */
    private record Page(long offset, long keepUntilMillis) implements Encodable {
        static Page read(ByteReader in) {
            return new Page(in.u64(), in.i64());
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(offset).i64(keepUntilMillis);
        }
    }

    private record Contents(List<Page> pages, List<Entry> newest, List<byte[]> notes) {
        static Contents of(byte[] bytes) {
            return bytes.length == 0
                    ? new Contents(List.of(), List.of(), noNotes())
                    : ByteReader.decode(
                            bytes,
                            in -> new Contents(
                                    in.list(MAX_ENTRIES, Page::read),
                                    in.list(MAX_ENTRIES_PER_WRITE, Entry::read),
                                    Stream.of(Note.values())
                                            .map(note -> note.compareTo(Note.OTHER_KEYS) >= 0 && in.remaining() == 0
                                                    ? new byte[0]
                                                    : in.bytes(note.maxBytes))
                                            .toList()));
        }
    }

    private record Unwritten(Entry entry, CompletableFuture<Void> written) {}

    private final LongFunction<CompletableFuture<Optional<byte[]>>> earlierWrites;
    private final Runnable onAppended;
    private final List<Page> pages = new ArrayList<>();
    private final List<Entry> newest = new ArrayList<>();
    private final Deque<Unwritten> unwritten = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> beingWritten = new ArrayList<>();
    private final List<byte[]> inherited = new ArrayList<>();

    private List<byte[]> notes = noNotes();

    /** Completes once the notes are certified. */
    private CompletableFuture<Void> noted = CompletableFuture.completedFuture(null);

    private long passedMillis;
    private long droppedUpToMillis;
    private boolean isNoteUnwritten;

    private Runnable appendAgain = () -> {};

    /** Why nothing will be written any more. */
    private @Nullable Throwable end;

    HandoverLog(LongFunction<CompletableFuture<Optional<byte[]>>> earlierWrites, Runnable onAppended) {
        this.earlierWrites = earlierWrites;
        this.onAppended = onAppended;
    }

    /** Completes, on the claim's thread, once the entry is certified. It fails only if the claim is lost, or the app revoked. */
    public CompletableFuture<Void> append(byte[] entry, long keepUntilMillis) {
        if (end != null) {
            return CompletableFuture.failedFuture(end);
        }
        var written = new CompletableFuture<Void>();
        unwritten.add(new Unwritten(new Entry(entry, keepUntilMillis), written));
        onAppended.run();
        return written;
    }

    private static List<byte[]> noNotes() {
        return new ArrayList<>(Collections.nCopies(Note.values().length, new byte[0]));
    }

    /** It is the last holder's until {@link #setNote} is called. */
    public byte[] note(Note note) {
        return notes.get(note.ordinal());
    }

    /** Completes, like {@link #append}, once this note or a later one is certified. */
    public CompletableFuture<Void> setNote(Note note, byte[] bytes) {
        if (end != null) {
            return CompletableFuture.failedFuture(end);
        }
        if (!Arrays.equals(bytes, note(note))) {
            notes.set(note.ordinal(), bytes);
            return writeAgain();
        }
        return noted;
    }

    /** Completes, like {@link #append}, with a write that has yet to begin. */
    public CompletableFuture<Void> writeAgain() {
        if (end != null) {
            return CompletableFuture.failedFuture(end);
        }
        if (!isNoteUnwritten) {
            isNoteUnwritten = true;
            noted = new CompletableFuture<>();
            onAppended.run();
        }
        return noted;
    }

    /** What earlier gateways appended, oldest first. Only the first call returns any. */
    public List<byte[]> takeInherited() {
        var entries = List.copyOf(inherited);
        inherited.clear();
        return entries;
    }

    /** Earlier gateways' entries whose time ended before this may not have been spared. */
    public long droppedUpToMillis() {
        return droppedUpToMillis;
    }

    /** Also after a write that has failed. */
    boolean hasUnwritten() {
        return !unwritten.isEmpty() || isNoteUnwritten || !beingWritten.isEmpty();
    }

    /** From now on it neither reads nor writes the entries that were to be kept until before this time. */
    void forgetUpTo(long millis) {
        passedMillis = millis;
    }

    byte[] encode() {

        pages.retainAll(Set.copyOf(keptOf(pages)));
        pages.subList(0, Math.max(0, pages.size() - MAX_ENTRIES / ENTRIES_PER_PAGE))
                .clear();
        newest.removeIf(entry -> entry.keepUntilMillis < passedMillis - SPARED_FOR.toMillis());
        int bytes = newest.stream().mapToInt(entry -> entry.bytes.length).sum();
        while (!unwritten.isEmpty() && newest.size() < MAX_ENTRIES_PER_WRITE && bytes < MAX_ENTRY_BYTES_PER_WRITE) {
            Unwritten next = unwritten.remove();
            bytes += next.entry.bytes.length;
            newest.add(next.entry);
            beingWritten.add(next.written);
        }
        if (isNoteUnwritten) {
            isNoteUnwritten = false;
            beingWritten.add(noted);
        }
        var out = new ByteWriter().list(pages).list(newest);
        notes.forEach(out::bytes);
        return out.toArray();
    }

    private List<Page> keptOf(List<Page> all) {
        return IntStream.range(0, all.size())
                .filter(index -> all.get(index).keepUntilMillis
                        >= passedMillis - (index < all.size() - 2 * PAGES_AT_ONCE ? 0 : SPARED_FOR.toMillis()))
                .mapToObj(all::get)
                .toList();
    }

    /** What {@link #encode} returned last is certified at this offset. */
    void onWritten(long offset) {
        long spared = newest.stream()
                .filter(entry -> entry.keepUntilMillis < passedMillis)
                .count();
        if (newest.size() >= ENTRIES_PER_PAGE || spared >= SPARED_ENTRIES_PER_PAGE) {
            pages.add(new Page(
                    offset,
                    newest.stream().mapToLong(Entry::keepUntilMillis).max().orElseThrow()));
            newest.clear();
        }
        var done = List.copyOf(beingWritten);
        beingWritten.clear();
        done.forEach(written -> written.complete(null));
    }

    /** It must append again all that is still needed. */
    public void whenEntriesAreLost(Runnable appendAgain) {
        this.appendAgain = appendAgain;
    }

    /** A recovery has lost the writes after this offset. The next write repeats all else. */
    void onWritesLost(long keptOffset) {
        if (pages.removeIf(page -> page.offset > keptOffset)) {
            appendAgain.run();
        }
    }

    /** It causes no write. */
    void noteForNextWrite(Note note, byte[] bytes) {
        notes.set(note.ordinal(), bytes);
    }

    /** For a note which says that no entry is missing. It could otherwise be written before them. */
    void leaveNoteUnlessEntriesWait(Note note, byte[] bytes) {
        if (unwritten.isEmpty()) {
            leaveNote(note, bytes);
        }
    }

    /** Like {@link #setNote}, but nothing waits for it, and it is written even after {@link #fail}. */
    void leaveNote(Note note, byte[] bytes) {
        notes.set(note.ordinal(), bytes);
        if (!isNoteUnwritten) {
            isNoteUnwritten = true;
            noted = new CompletableFuture<>();
        }
    }

    void fail(Throwable error) {
        end = error;
        var waiting = new ArrayList<>(beingWritten);
        waiting.add(noted);
        unwritten.forEach(entry -> waiting.add(entry.written));
        waiting.forEach(written -> written.completeExceptionally(error));
    }

    /**
     * Goes on from a holder with other keys, whose entries and stamps are of no use here. That key may have been stolen, so notes that make
     * no sense are left out. Returns whether any entry may still have been needed.
     */
    boolean restoreNotes(byte[] bytes) {
        pages.clear();
        newest.clear();
        inherited.clear();
        notes = noNotes();
        Contents last;
        try {
            last = Contents.of(bytes);
            Stream.of(Note.RECOVERY, Note.RECOVERY_OF_MARKS, Note.LOST_TAKEOVER, Note.OTHER_KEYS)
                    .forEach(note -> LostRuns.decode(last.notes.get(note.ordinal())));
        } catch (MalformedException e) {
            return true;
        }
        notes = new ArrayList<>(last.notes);
        notes.set(Note.STAMPS.ordinal(), new byte[0]);

        return last.pages.stream().anyMatch(page -> page.keepUntilMillis >= passedMillis)
                || last.newest.stream().anyMatch(entry -> entry.keepUntilMillis >= passedMillis);
    }

    /** Goes on from what the last holder wrote. */
    CompletableFuture<Void> restore(byte[] bytes, Executor thread) {
        Contents last = Contents.of(bytes);

        List<Page> kept = keptOf(last.pages);
        var entries = new ArrayList<Entry>();
        CompletableFuture<Void> read = CompletableFuture.completedFuture(null);
        for (List<Page> some :
                kept.stream().gather(Gatherers.windowFixed(PAGES_AT_ONCE)).toList()) {
            read = read.thenCompose(_ -> Futures.forEach(some, page -> earlierWrites.apply(page.offset)))
                    .thenAccept(values -> values.forEach(
                            value -> value.ifPresent(earlier -> entries.addAll(Contents.of(earlier).newest))));
        }
        return read.thenRunAsync(
                () -> {
                    pages.clear();
                    pages.addAll(last.pages);
                    int oldestSpared = pages.size() - 2 * PAGES_AT_ONCE;
                    droppedUpToMillis =
                            oldestSpared < 0 ? 0 : Math.min(passedMillis, pages.get(oldestSpared).keepUntilMillis);
                    notes = new ArrayList<>(last.notes);
                    newest.clear();
                    newest.addAll(last.newest);
                    entries.addAll(last.newest);
                    inherited.clear();
                    entries.forEach(entry -> inherited.add(entry.bytes));
                },
                thread);
    }
}
