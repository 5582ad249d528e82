package org.tallystick.simulator.machine;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.ColdSettings;
import org.tallystick.cold.ColdStore;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.Seal;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.simulator.world.Milestone;
import org.tallystick.simulator.world.World;

/** One machine's object store. It outlives the machine's disk. */
public final class SimulatedBucket implements ObjectStore {
    /** How it answers. */
    public enum State {
        SOUND,
        DOWN,
        /** It takes no more, and serves what it has. */
        FULL,
        /** It acknowledges each upload, and keeps it altered or not at all. */
        SPOILING
    }

    private final World world;
    private final ColdSettings settings;

    /** What it would hold if it had never failed. */
    private final TreeMap<String, byte[]> unspoilt = new TreeMap<>();

    private final TreeMap<String, byte[]> objects = new TreeMap<>();
    /** Every segment that it was ever given, as a mirror with a long memory would have them. */
    private final TreeMap<String, byte[]> everPut = new TreeMap<>();

    private long sizeBytes;
    private State state = State.SOUND;
    private boolean hasBeenDown;
    private boolean hasSpoilt;

    SimulatedBucket(World world, ColdSettings settings) {
        this.world = world;
        this.settings = settings;
    }

    public ColdStore open() {
        return new ColdStore(this, new Seal(List.of(new byte[Seal.KEY_BYTES])), settings);
    }

    public void setState(State state) {
        this.state = state;
        hasBeenDown |= state == State.DOWN;
    }

    public void endOutage() {
        state = state == State.DOWN ? State.SOUND : state;
    }

    boolean hasBeenDown() {
        return hasBeenDown;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    boolean hasSpoilt() {
        return hasSpoilt;
    }

    /** Returns what takes it back to this moment. */
    public Runnable backUp() {
        var copy = new TreeMap<>(objects);
        return () -> {
            objects.clear();
            sizeBytes = 0;
            copy.forEach(this::keep);
        };
    }

    /** Returns what undoes the rot in all that a backup of this moment relies on. What the node has deleted stays deleted. */
    Runnable menderForABackup() {
        Set<String> present = Set.copyOf(unspoilt.keySet());
        return () -> unspoilt.forEach((key, bytes) -> {
            if (present.contains(key) || key.contains("/starts/")) {
                keep(key, bytes);
            }
        });
    }

    void mend() {
        unspoilt.forEach(this::keep);
    }

    /** Loses, cuts or alters about this share of its objects. */
    public void spoil(double share) {
        world.dice().someOf(List.copyOf(objects.keySet()), share).forEach(this::spoil);
    }

    private void spoil(String key) {
        byte[] bytes = Objects.requireNonNull(drop(key)).clone();
        if (bytes.length > 0 && world.dice().chance(0.6)) {
            int at = world.dice().nextInt(bytes.length);
            bytes[at] ^= (byte) (1 << world.dice().nextInt(Byte.SIZE));
            keep(key, world.dice().chance(0.8) ? bytes : Arrays.copyOf(bytes, at));
        }
    }

    public List<SegmentName> segments() {
        return objects.keySet().stream()
                .map(key -> key.split("/", -1))
                .filter(path -> path[2].matches("\\p{XDigit}{8}"))
                .flatMap(path -> SegmentName.parse(HexFormat.fromHexDigits(path[2]), path[3]).stream())
                .toList();
    }

    @Override
    public void put(String key, byte[] bytes) throws IOException {
        refuseIf(state == State.DOWN || state == State.FULL);
        keep(key, bytes);
        unspoilt.put(key, bytes);
        everPut.put(key, bytes);
        if (state == State.SPOILING) {
            hasSpoilt = true;
            spoil(key);
        }
    }

    @Override
    public Optional<byte[]> get(String key, int from, int length) throws IOException {
        refuseIf(state == State.DOWN);
        return Optional.ofNullable(objects.get(key))
                .map(bytes ->
                        Arrays.copyOfRange(bytes, Math.min(from, bytes.length), Math.min(from + length, bytes.length)));
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        refuseIf(state == State.DOWN);
        return objects.tailMap(after, false).keySet().stream()
                .takeWhile(key -> key.startsWith(folder))
                .limit(limit)
                .toList();
    }

    @Override
    public List<String> folders(String folder, int limit) throws IOException {
        return list(folder, folder, Integer.MAX_VALUE).stream()
                .map(key -> key.substring(folder.length()))
                .filter(rest -> rest.contains("/"))
                .map(rest -> rest.substring(0, rest.indexOf('/')))
                .distinct()
                .limit(limit)
                .toList();
    }

    @Override
    public void delete(String key) throws IOException {
        refuseIf(state == State.DOWN);
        drop(key);
        unspoilt.remove(key);
        if (!key.endsWith("/reserve")) {
            world.coverage().count(Milestone.COLD_SEGMENT_EXPIRED);
        }
    }

    /** Adds what it holds, or else what it was ever given before the group's first recovery, expired and lost branches included. */
    void copyTo(SimulatedBucket other, boolean isNostalgic) {
        (isNostalgic ? everPut : objects).forEach((key, bytes) -> {
            String name = key.substring(key.lastIndexOf('/') + 1);
            if (!isNostalgic
                    || SegmentName.parse(0, name)
                            .filter(parsed -> parsed.recovery() == 0)
                            .isPresent()) {
                other.keep(key, bytes);
            }
        });
    }

    private void keep(String key, byte[] bytes) {
        drop(key);
        objects.put(key, bytes);
        sizeBytes += bytes.length;
    }

    private byte @Nullable [] drop(String key) {
        byte[] bytes = objects.remove(key);
        sizeBytes -= bytes == null ? 0 : bytes.length;
        return bytes;
    }

    private void refuseIf(boolean refuses) throws IOException {
        if (refuses) {
            throw new IOException("The store is " + state);
        }
    }

    public void lose(Predicate<String> keys) {
        List.copyOf(objects.keySet()).stream().filter(keys).forEach(this::drop);
    }
}
