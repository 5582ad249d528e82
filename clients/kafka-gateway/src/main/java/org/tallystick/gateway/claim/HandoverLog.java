package org.tallystick.gateway.claim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.claim.Marks.Mark;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Limits;

/**
 * Short entries that the app's next gateway must know, each for a limited time. They are written as part of the {@link
 * ServingClaim}, so a gateway that has been replaced can add none.
 *
 * <p>A write holds the newest entries, and the offsets of the earlier writes that hold the rest. So it stays small however
 * many there are. If only {@link Marks} have changed, it is smaller still: an <i>amendment</i> holds just those changes, and the
 * offset of the last whole write. The claim's thread does all the work.
 */
public final class HandoverLog {
    /** An entry is kept until its time has passed, or this many have followed it. What must last longer is appended again. */
    public static final int MAX_ENTRIES = 200_000;

    public static final int MAX_MARK_BYTES = 16;
    public static final int MAX_MARKS = 4096;

    /** The values that every whole write repeats. With the most entries that a write can have, they still fit the register. */
    public enum Note {
        CONSUMERS(256 * Limits.KIB),
        STAMPS(64 * Limits.KIB);

        public final int maxBytes;

        Note(int maxBytes) {
            this.maxBytes = maxBytes;
        }
    }

    private static final long WHOLE = -1;
    private static final int MAX_CHANGES_PER_AMENDMENT = 64;

    /** So the write that an amendment rests on is trimmed hardly any sooner than the amendment. */
    private static final long AMENDED_FOR_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final int ENTRIES_PER_PAGE = 200;
    private static final int MAX_ENTRIES_PER_WRITE = 2000;
    private static final int MAX_ENTRY_BYTES_PER_WRITE = 480 * Limits.KIB;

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

    /** @param amends the offset of the write that holds all else, or {@link #WHOLE} */
    private record Contents(long amends, List<Page> pages, List<Entry> newest, List<byte[]> notes, List<Mark> marks) {
        static Contents of(byte[] bytes) {
            return bytes.length == 0
                    ? new Contents(WHOLE, List.of(), List.of(), noNotes(), List.of())
                    : ByteReader.decode(
                            bytes,
                            in -> new Contents(
                                    in.i64(),
                                    in.list(MAX_ENTRIES, Page::read),
                                    in.list(MAX_ENTRIES_PER_WRITE, Entry::read),
                                    Stream.of(Note.values())
                                            .map(note -> in.bytes(note.maxBytes))
                                            .toList(),
                                    in.list(MAX_MARKS, Mark::read)));
        }

        byte[] encode() {
            var out = new ByteWriter().i64(amends).list(pages).list(newest);
            notes.forEach(out::bytes);
            return out.list(marks).toArray();
        }

        Contents amendedBy(Contents amendment) {
            return new Contents(
                    WHOLE,
                    pages,
                    newest,
                    notes,
                    Stream.concat(marks.stream(), amendment.marks.stream()).toList());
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

    private boolean isNoteUnwritten;

    private final Marks marks = new Marks();

    /** Completes once the marks that have been set since the last {@link #encode} are certified. Null if there are none. */
    private @Nullable CompletableFuture<Void> marked;

    /** The offset of the last whole write. {@link #WHOLE} if the next must be one, because that is not certified. */
    private long amendable = WHOLE;

    private long amendableSinceNanos;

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
            if (!isNoteUnwritten) {
                isNoteUnwritten = true;
                noted = new CompletableFuture<>();
                onAppended.run();
            }
        }
        return noted;
    }

    /** It is the last holder's until {@link #setMark} is called. Null if there is none, or its time has passed. */
    public byte @Nullable [] mark(long key) {
        return marks.get(key, System.currentTimeMillis());
    }

    public boolean hasRoomForMark(long key) {
        return marks.hasRoomFor(key, System.currentTimeMillis());
    }

    /** That goes with the next write. Until then a later gateway may find it. */
    public void removeMark(long key) {
        marks.remove(key);
    }

    /** Completes, like {@link #append}, once this value or a later one is certified. Ask {@link #hasRoomForMark} first. */
    public CompletableFuture<Void> setMark(long key, byte[] value, long keepUntilMillis) {
        if (end != null) {
            return CompletableFuture.failedFuture(end);
        }
        marks.set(new Mark(key, value, keepUntilMillis));
        CompletableFuture<Void> certified = marked;
        if (certified == null) {
            certified = new CompletableFuture<>();
            marked = certified;
            onAppended.run();
        }
        return certified;
    }

    /** What earlier gateways appended, oldest first. Only the first call returns any. */
    public List<byte[]> takeInherited() {
        var entries = List.copyOf(inherited);
        inherited.clear();
        return entries;
    }

    /** Also after a write that has failed. */
    boolean hasUnwritten() {
        return !unwritten.isEmpty() || isNoteUnwritten || marked != null || !beingWritten.isEmpty();
    }

    byte[] encode() {
        if (marked != null) {
            beingWritten.add(marked);
            marked = null;
        }
        List<Mark> changes = marks.changes();
        boolean isAmendment = amendable != WHOLE
                && unwritten.isEmpty()
                && !isNoteUnwritten
                && changes.size() <= MAX_CHANGES_PER_AMENDMENT
                && System.nanoTime() - amendableSinceNanos < AMENDED_FOR_NANOS;
        return (isAmendment ? new Contents(amendable, List.of(), List.of(), noNotes(), changes) : whole()).encode();
    }

    private Contents whole() {
        amendable = WHOLE;
        long now = System.currentTimeMillis();
        pages.removeIf(page -> page.keepUntilMillis < now);
        pages.subList(0, Math.max(0, pages.size() - MAX_ENTRIES / ENTRIES_PER_PAGE))
                .clear();
        newest.removeIf(entry -> entry.keepUntilMillis < now);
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
        return new Contents(WHOLE, pages, newest, notes, marks.takeAll(now));
    }

    /** What {@link #encode} returned last is certified at this offset. */
    void onWritten(long offset) {
        if (amendable == WHOLE) {
            amendable = offset;
            amendableSinceNanos = System.nanoTime();
        }
        if (newest.size() >= ENTRIES_PER_PAGE) {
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
        amendable = WHOLE;
        if (pages.removeIf(page -> page.offset > keptOffset)) {
            appendAgain.run();
        }
    }

    void fail(Throwable error) {
        end = error;
        var waiting = new ArrayList<>(beingWritten);
        waiting.add(noted);
        if (marked != null) {
            waiting.add(marked);
        }
        unwritten.forEach(entry -> waiting.add(entry.written));
        waiting.forEach(written -> written.completeExceptionally(error));
    }

    /** Goes on from what the last holder wrote. */
    CompletableFuture<Void> restore(byte[] bytes, Executor thread) {
        Contents last = Contents.of(bytes);
        return last.amends == WHOLE
                ? restore(last, thread)
                : earlierWrites
                        .apply(last.amends)
                        .thenCompose(whole ->
                                restore(Contents.of(whole.orElse(new byte[0])).amendedBy(last), thread));
    }

    private CompletableFuture<Void> restore(Contents last, Executor thread) {
        long now = System.currentTimeMillis();
        List<Page> kept =
                last.pages.stream().filter(page -> page.keepUntilMillis >= now).toList();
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
                    notes = new ArrayList<>(last.notes);
                    marks.restore(last.marks);
                    newest.clear();
                    newest.addAll(last.newest);
                    entries.addAll(last.newest);
                    inherited.clear();
                    entries.forEach(entry -> inherited.add(entry.bytes));
                },
                thread);
    }
}
