package org.tallystick.storage.journal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.VarLongs;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Slice;

/**
 * Unpacks records that lie behind damage, where a replay cannot tell which app a number stands for. A batch's root shows whether the
 * guesses are right. If not, each slice's signature shows whose it is.
 */
final class LooseBatches {
    private final Digest exchange;
    private final Map<Long, AppNumbers.App> guesses = new HashMap<>();
    private final LinkedHashMap<Long, AppNumbers.App> known = new LinkedHashMap<>();

    LooseBatches(Digest exchange, AppNumbers present) {
        this.exchange = exchange;
        for (AppNumbers.App app : present.all()) {
            guesses.put((long) guesses.size(), app);
            known.put(app.hash(), app);
        }
    }

    void learn(AppNumbers.App app) {
        known.putIfAbsent(app.hash(), app);
    }

    /** Moves past the rest of a record whose header has just been read, or throws {@link MalformedException}. */
    Batch read(BatchHeader header, byte[] bytes, ByteReader in) {
        if (header.sliceCount() == 0) {
            return new Batch(header, Checkpoint.read(in));
        }
        try {
            ByteReader trial = copyOf(in, bytes);
            Batch batch = read(header, bytes, trial, false);
            in.skip(trial.position() - in.position());
            return batch;
        } catch (MalformedException wrongGuessOrDamage) {
            return read(header, bytes, in, true);
        }
    }

    private Batch read(BatchHeader header, byte[] bytes, ByteReader in, boolean checksGuesses) {
        var slices = new ArrayList<Slice>();
        while (slices.size() < header.sliceCount()) {
            long number = VarLongs.read(in) - 1;
            if (number != AppNumbers.UNKNOWN && (checksGuesses || !guesses.containsKey(number))) {
                identify(number, header, bytes, in);
            }
            slices.add(sliceOf(guesses.get(number), header, bytes, in));
            if (number == AppNumbers.UNKNOWN) {
                learn(AppNumbers.App.of(slices.getLast()));
            }
        }
        return new Batch(header, slices);
    }

    private void identify(long number, BatchHeader header, byte[] bytes, ByteReader in) {
        Stream.concat(Stream.ofNullable(guesses.get(number)), known.sequencedValues().reversed().stream())
                .filter(app -> isSigned(sliceOf(app, header, bytes, copyOf(in, bytes))))
                .findFirst()
                .ifPresent(app -> guesses.put(number, app));
        MalformedException.require(guesses.containsKey(number), "no known app has signed it");
    }

    private boolean isSigned(Slice slice) {
        return slice.authorship().isSignedByPublisher(exchange, slice.header());
    }

    private static Slice sliceOf(AppNumbers.@Nullable App app, BatchHeader header, byte[] bytes, ByteReader in) {
        var out = new ByteWriter();
        PackedBatch.unpackSlice(bytes, 0, in, header.partition(), app, out);
        return ByteReader.decode(out.toArray(), Slice::read);
    }

    private static ByteReader copyOf(ByteReader in, byte[] bytes) {
        return readerAt(bytes, in.position());
    }

    static ByteReader readerAt(byte[] bytes, int position) {
        var in = new ByteReader(bytes);
        in.skip(position);
        return in;
    }
}
