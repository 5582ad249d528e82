package org.tallystick.client.positions;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Records;

/**
 * How a {@link GroupTable} lies in a register's writes, so that a write costs about what it changes. Immutable.
 *
 * <p>The lowest layer holds the whole table, and each further one what differs from those below. A write is the top layer, and names the
 * offsets of the others. It takes in every layer that is not over twice its size, as in a log-structured merge. So a reader needs only
 * a logarithmic number of writes, and a position is written again only that many times.
 */
final class TableLayers {
    static final TableLayers NONE = new TableLayers(List.of());

    private static final int FORMAT = 2;
    private static final int MAX_LAYERS = 32;

    /** Repeating this much costs less than the further write that a reader would have to fetch. */
    private static final int NEGLIGIBLE_BYTES = 64;

    /** The hash shows whether a recovery has put something else at that offset. */
    private record Place(long offset, long hash) implements Encodable {
        @Override
        public void write(ByteWriter out) {
            out.i64(offset).i64(hash);
        }
    }

    /** @param table as of this layer */
    private record Layer(Place place, long timeMillis, long recovery, int changeBytes, GroupTable table) {}

    private record Value(long process, long baseMillis, List<Place> below, byte[] changes) {
        static Value decode(byte[] value) {
            return ByteReader.decode(value, in -> {
                MalformedException.require(in.u8() == FORMAT, "these are not positions, or a later release wrote them");
                return new Value(
                        in.i64(),
                        in.u64(),
                        in.list(MAX_LAYERS, one -> new Place(one.u64(), one.i64())),
                        unpack(in.raw(in.remaining())));
            });
        }

        byte[] encode() {
            try (InputStream packed = new DeflaterInputStream(new ByteArrayInputStream(changes))) {
                return new ByteWriter()
                        .u8(FORMAT)
                        .i64(process)
                        .i64(baseMillis)
                        .list(below)
                        .raw(packed.readAllBytes())
                        .toArray();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static byte[] unpack(byte[] packed) {
            try (InputStream changes = new InflaterInputStream(new ByteArrayInputStream(packed))) {
                return changes.readNBytes(GroupTable.MAX_UNPACKED_BYTES);
            } catch (IOException e) {
                throw new MalformedException("the positions cannot be unpacked: " + e.getMessage());
            }
        }
    }

    /** A value to write. */
    static final class NextLayer {
        final byte[] value;
        private final List<Layer> below;
        private final int changeBytes;
        private final GroupTable table;

        private NextLayer(long process, List<Layer> below, byte[] changes, GroupTable table) {
            long baseMillis = below.isEmpty() ? 0 : below.get(0).timeMillis;
            this.value = new Value(
                            process,
                            baseMillis,
                            below.stream().map(Layer::place).toList(),
                            changes)
                    .encode();
            this.below = below;
            this.changeBytes = changes.length;
            this.table = table;
        }

        TableLayers writtenAs(Version version) {
            var all = new ArrayList<>(below);
            all.add(new Layer(
                    new Place(version.offset(), hashOf(value)),
                    version.timeMillis(),
                    version.recovery(),
                    changeBytes,
                    table));
            return new TableLayers(all);
        }
    }

    /**
     * What a write and those below it hold.
     *
     * @param process drawn at random by the writer
     * @param baseMillis the certified time of the lowest layer, which expires first
     */
    record Found(GroupTable table, long process, long baseMillis) {}

    /** The lowest first. */
    private final List<Layer> layers;

    private TableLayers(List<Layer> layers) {
        this.layers = layers;
    }

    NextLayer next(GroupTable table, long process) {
        for (int kept = layers.size(); ; kept--) {
            byte[] changes = table.changesSince(kept == 0 ? GroupTable.EMPTY : layers.get(kept - 1).table);
            if (kept == 0 || layers.get(kept - 1).changeBytes > 2L * changes.length + NEGLIGIBLE_BYTES) {
                return new NextLayer(process, layers.subList(0, kept), changes, table);
            }
        }
    }

    /** False if the lowest layer would expire this much sooner than the top one, or a recovery between them may have lost it. */
    boolean isSound(long maxAgeMillis) {
        Layer base = layers.get(0);
        Layer top = layers.get(layers.size() - 1);
        return top.timeMillis - base.timeMillis <= maxAgeMillis && top.recovery == base.recovery;
    }

    boolean isOneLayer() {
        return layers.size() == 1;
    }

    /** If a layer is gone, the table has only what the later ones set, and notes a loss at {@code nowMillis}. */
    static CompletableFuture<Found> read(
            byte[] value,
            Version version,
            LongFunction<CompletableFuture<Optional<byte[]>>> earlierWrites,
            long nowMillis) {
        Value top = Value.decode(value);
        List<CompletableFuture<Optional<byte[]>>> below = top.below.stream()
                .map(place -> place.offset < version.offset()
                        ? earlierWrites
                                .apply(place.offset)
                                .thenApply(found -> found.filter(bytes -> hashOf(bytes) == place.hash))
                        : CompletableFuture.completedFuture(Optional.<byte[]>empty()))
                .toList();
        return CompletableFuture.allOf(below.toArray(CompletableFuture<?>[]::new))
                .thenApply(fetched -> {
                    GroupTable table = GroupTable.EMPTY;
                    for (CompletableFuture<Optional<byte[]>> layer : below) {
                        Optional<byte[]> found = layer.join();
                        table = found.isPresent()
                                ? table.withChanges(Value.decode(found.get()).changes)
                                : GroupTable.EMPTY;
                    }
                    table = table.withChanges(top.changes);
                    boolean isWhole =
                            below.stream().allMatch(layer -> layer.join().isPresent());
                    return new Found(
                            isWhole ? table : table.withLossAt(nowMillis),
                            top.process,
                            below.isEmpty() ? version.timeMillis() : top.baseMillis);
                });
    }

    private static long hashOf(byte[] value) {
        return Records.hashOf(value).a();
    }
}
