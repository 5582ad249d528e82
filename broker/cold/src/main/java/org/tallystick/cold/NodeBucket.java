package org.tallystick.cold;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.tallystick.cold.objects.BusyStoreException;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.cold.segment.Seal;
import org.tallystick.cold.segment.SegmentDirectory;
import org.tallystick.cold.segment.SegmentDraft;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.env.ColdReadException;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.Seat;

/** One node's part of an object store. Names only say where to look, and contents are returned only if sealed. Thread-safe. */
final class NodeBucket {
    static final int KEYS_PER_LISTING = 1000;

    /** A segment that replaces a bad one ends less than a range beyond it, and so lies among the next so many names. */
    static final int MAX_CANDIDATES = Limits.MAX_RANGE_BATCHES + 16;

    private static final int MAX_FOLDERS = 10 * Catalog.MAX_HOSTED_PER_GROUP;
    private static final int FAILURES_OF_A_DAMAGED_OBJECT = 4;
    private static final int MAX_POINT_BYTES = 2 * Limits.MAX_FRAME_BYTES;
    private static final ScopedValue<Boolean> MUST_NOT_WAIT = ScopedValue.newInstance();

    interface Request<T> {
        T make() throws IOException;
    }

    private final ObjectStore objects;
    private final Seal seal;
    private final ColdCounters counters;
    private final String prefix;
    private final boolean guessesDamage;
    private volatile boolean isSealKnown;
    private volatile boolean isStamped;
    private volatile boolean isClosed;

    NodeBucket(ColdStore store, Seat seat, ColdCounters counters) {
        this(store, seat, counters, true);
    }

    private NodeBucket(ColdStore store, Seat seat, ColdCounters counters, boolean guessesDamage) {
        this.guessesDamage = guessesDamage;
        this.counters = counters;
        objects = store.objects();
        seal = store.seal();
        prefix = prefixOf(seat.roster().exchange(), seat.member(), seat.groupId());
    }

    static String prefixOf(Digest exchange, int member, int group) {
        return exchange.toString().substring(0, 16) + "/seat-" + member + "-group-" + group + "/";
    }

    /** A recovery gives up what is damaged, so there an object that fails is an outage, however often it does (P1). */
    static NodeBucket forARecovery(ColdStore store, Seat seat) {
        return new NodeBucket(store, seat, new ColdCounters(_ -> {}), false);
    }

    /** Within the task, whatever needs the store throws {@link ColdReadException}. */
    static void withoutWaiting(Runnable task) {
        ScopedValue.where(MUST_NOT_WAIT, true).run(task);
    }

    /** The first so many segments that end at the height or later. */
    List<SegmentName> namesFrom(int partition, long height, int limit) throws IOException {
        return namesAfter(partition, SegmentName.justBefore(height), limit);
    }

    /** Other objects in the folder are passed over, as long as they do not fill a listing. */
    List<SegmentName> namesAfter(int partition, String text, int limit) throws IOException {
        String folder = folderOf(partition);
        var names = new ArrayList<SegmentName>();
        String after = folder + text;
        for (int others = 0; others < KEYS_PER_LISTING; ) {
            String from = after;
            int asked = Math.min(KEYS_PER_LISTING, limit - names.size() + others);
            List<String> keys = request(() -> objects.list(folder, from, asked));
            for (String key : keys) {
                boolean isInOrder = key.startsWith(folder) && key.compareTo(after) > 0;
                Optional<SegmentName> name =
                        isInOrder ? SegmentName.parse(partition, key.substring(folder.length())) : Optional.empty();
                name.ifPresent(names::add);
                others += name.isEmpty() ? 1 : 0;
                after = isInOrder ? key : after;
            }
            if (keys.size() < asked || names.size() >= limit) {
                return List.copyOf(names.subList(0, Math.min(limit, names.size())));
            }
        }
        throw failed(new IOException(folder + " in the " + objects + " is full of objects that are not this node's"));
    }

    SegmentName put(SegmentDraft draft) throws IOException {
        SegmentDraft.Sealed segment = draft.seal(seal, this::keyOf);
        store(keyOf(segment.name()), segment.bytes());
        return segment.name();
    }

    /** This and the next throw {@link MalformedException} if the object is missing, cut short or unreadable. */
    SegmentDirectory directoryOf(SegmentName name) throws IOException {
        return seal.open(keyOf(name), part(name, 0, name.directoryBytes()), SegmentDirectory::read);
    }

    /** They are unchecked, until the directory has vouched for them. */
    byte[] blockBytes(SegmentName name, int position, int length) throws IOException {
        return part(name, name.directoryBytes() + position, length);
    }

    CertifiedRange bodyOf(SegmentName name, SegmentDirectory directory, SegmentDirectory.Entry block)
            throws IOException {
        return directory.bodyOf(block, ByteBuffer.wrap(blockBytes(name, block.bodyPosition(), block.bodyBytes())));
    }

    private byte[] part(SegmentName name, int from, int length) throws IOException {
        byte[] bytes = get(keyOf(name), from, length).orElseThrow(() -> new MalformedException("it is missing"));
        MalformedException.require(bytes.length == length, "it is cut short");
        return bytes;
    }

    void delete(SegmentName name) throws IOException {
        delete(keyOf(name));
    }

    private void delete(String key) throws IOException {
        var _ = request(() -> {
            objects.delete(key);
            return key;
        });
    }

    void putResumePoint(ResumePoint point) throws IOException {
        String key = resumeKeyOf(point.partition());
        store(key, seal.close(key, point.encode()));
    }

    /** Empty if there is no good one. */
    Optional<ResumePoint> resumePoint(int partition) throws IOException {
        return sealed(partition, "the resume point", resumeKeyOf(partition), ResumePoint::read);
    }

    private <T> Optional<T> sealed(int partition, String what, String key, Function<ByteReader, T> read)
            throws IOException {
        try {
            return get(key, 0, MAX_POINT_BYTES).map(bytes -> seal.open(key, bytes, read));
        } catch (MalformedException e) {
            counters.onFault(partition, what + " is of no use, because " + e.getMessage());
            return Optional.empty();
        }
    }

    void deleteResumePoint(int partition) throws IOException {
        delete(resumeKeyOf(partition));
    }

    void putRescued(List<RescuedHeights> all) throws IOException {
        store(rescuesKey(), seal.close(rescuesKey(), new ByteWriter().list(all).toArray()));
    }

    List<RescuedHeights> rescued() throws IOException {
        return sealed(
                        Catalog.GOVERNANCE_PARTITION,
                        "the list of rescues",
                        rescuesKey(),
                        in -> in.list(MAX_FOLDERS, RescuedHeights::read))
                .orElse(List.of());
    }

    /** The names of the partition's stored trim points that sort after this one. */
    List<String> startsAfter(int partition, String name) throws IOException {
        String folder = startFolderOf(partition);
        return request(() -> objects.list(folder, folder + name, KEYS_PER_LISTING)).stream()
                .filter(key -> key.startsWith(folder))
                .map(key -> key.substring(folder.length()))
                .filter(listed -> StartName.FORM.matcher(listed).matches() && listed.compareTo(name) > 0)
                .toList();
    }

    void putStart(int partition, String name, SuppliedRange start) throws IOException {
        String key = startFolderOf(partition) + name;
        store(key, seal.close(key, start.encode()));
    }

    /** Empty if there is no good one. */
    Optional<SuppliedRange> start(int partition, String name) throws IOException {
        return sealed(partition, "the trim point " + name, startFolderOf(partition) + name, SuppliedRange::read);
    }

    void deleteStart(int partition, String name) throws IOException {
        delete(startFolderOf(partition) + name);
    }

    boolean hasReserveOf(int bytes) throws IOException {
        try {
            return get(reserveKey(), bytes - 1, 1)
                    .filter(last -> last.length == 1)
                    .isPresent();
        } catch (MalformedException damaged) {
            return false;
        }
    }

    void putReserve(byte[] noise) throws IOException {
        var _ = request(() -> {
            objects.put(reserveKey(), noise);
            return noise;
        });
    }

    void deleteReserve() throws IOException {
        delete(reserveKey());
    }

    /** Those of which it holds a segment or a trim point, and perhaps others, in their order. */
    SortedSet<Integer> partitions() throws IOException {
        var partitions = new TreeSet<Integer>();
        for (String folder : List.of(prefix, prefix + "starts/")) {
            request(() -> objects.folders(folder, MAX_FOLDERS)).stream()
                    .filter(name -> name.matches("[0-7][0-9a-f]{7}"))
                    .forEach(name -> partitions.add(HexFormat.fromHexDigits(name)));
        }
        partitions.remove(Catalog.GOVERNANCE_PARTITION);
        return partitions;
    }

    synchronized void putDecisions(StoredDecisions decisions) throws IOException {
        store(decisionsKey(), seal.close(decisionsKey(), decisions.encode()));
    }

    Optional<StoredDecisions> decisions() throws IOException {
        return sealed(Catalog.GOVERNANCE_PARTITION, "the object of decisions", decisionsKey(), StoredDecisions::read);
    }

    synchronized void putGovernance(CertifiedRange range) throws IOException {
        String key = governanceKeyOf(range.first().height() - 1);
        store(key, seal.close(key, range.encode()));
    }

    /** Empty if there is no good one that begins just there. */
    Optional<CertifiedRange> governanceAfter(long height) throws IOException {
        return sealed(
                Catalog.GOVERNANCE_PARTITION,
                "the range after height " + height,
                governanceKeyOf(height),
                CertifiedRange::read);
    }

    /** The heights after which ranges of the governance log are stored, in their order. */
    NavigableSet<Long> governanceStarts() throws IOException {
        String folder = prefix + "governance/";
        var heights = new TreeSet<Long>();
        for (int known = -1; known < heights.size() && heights.size() < BackupUpdate.MAX_SEGMENTS; ) {
            known = heights.size();
            String after = heights.isEmpty() ? folder : governanceKeyOf(heights.last());
            request(() -> objects.list(folder, after, KEYS_PER_LISTING)).stream()
                    .filter(key -> key.matches(Pattern.quote(folder) + "[0-7][0-9a-f]{15}"))
                    .forEach(key -> heights.add(HexFormat.fromHexDigitsToLong(key.substring(folder.length()))));
        }
        return heights;
    }

    /** Writes anew the objects that no retention ends, wherever only a former seal opens them. */
    void renewSeals() throws IOException {
        if (!seal.hasFormerKeys()) {
            return;
        }
        renewSealOf(decisionsKey());
        renewSealOf(rescuesKey());
        for (long afterHeight : governanceStarts()) {
            renewSealOf(governanceKeyOf(afterHeight));
        }
        for (int partition : partitions()) {
            for (String name : startsAfter(partition, "")) {
                renewSealOf(startFolderOf(partition) + name);
            }
        }
    }

    /** The lock keeps it from putting older decisions or governance back over newer. No other of these objects changes while a node runs. */
    private synchronized void renewSealOf(String key) throws IOException {
        try {
            Optional<byte[]> renewed = get(key, 0, MAX_POINT_BYTES).flatMap(bytes -> seal.renew(key, bytes));
            if (renewed.isPresent()) {
                store(key, renewed.get());
            }
        } catch (MalformedException damaged) {
            // Whoever needs it reports that.
        }
    }

    private void store(String key, byte[] bytes) throws IOException {
        try {
            stampAndPut(key, bytes);
            counters.hasLastUploadFailed = false;
        } catch (IOException e) {
            counters.hasLastUploadFailed = true;
            throw e;
        }
    }

    /** The stamp names the key that seals, so that a node with another key stops short of taking every object for damaged. */
    private void stampAndPut(String key, byte[] bytes) throws IOException {
        var _ = request(() -> {
            if (!isStamped) {
                List<String> fingerprints = seal.fingerprints();
                objects.put(stampFolder() + fingerprints.getFirst(), new byte[1]);
                // From now on a former seal alone would not open every object.
                for (String former : fingerprints) {
                    if (!former.equals(fingerprints.getFirst())) {
                        objects.delete(stampFolder() + former);
                    }
                }
                isStamped = true;
            }
            objects.put(key, bytes);
            return key;
        });
        counters.uploadedBytes.add(bytes.length);
    }

    /** For a store that may have lost it. */
    void stampAgain() {
        isStamped = false;
    }

    private Optional<byte[]> get(String key, int from, int length) throws IOException {
        Optional<byte[]> bytes = request(() -> getUnlessDamaged(key, from, length));
        bytes.ifPresent(found -> counters.fetchedBytes.add(found.length));
        return bytes;
    }

    /**
     * A store that checks its own data reports rot as an error, just as it does an outage. But one that throttles does so for
     * each prefix by itself, so that answer never counts.
     *
     * @throws MalformedException if the object keeps failing, while the store serves another after each failure
     */
    private Optional<byte[]> getUnlessDamaged(String key, int from, int length) throws IOException {
        for (int failures = 1; ; failures++) {
            try {
                return objects.get(key, from, length);
            } catch (IOException e) {
                if (e instanceof BusyStoreException || isTimeout(e) || !servesAStamp()) {
                    throw e;
                }
                if (failures == FAILURES_OF_A_DAMAGED_OBJECT && !guessesDamage) {
                    throw new IOException(
                            "The object " + key + " keeps failing: " + e.getMessage()
                                    + ". Only if the store's own checks say that it is lost for good, delete it",
                            e);
                }
                MalformedException.require(
                        failures < FAILURES_OF_A_DAMAGED_OBJECT, "it cannot be read: " + e.getMessage());
            }
        }
    }

    /** A slow line fails large reads alone. */
    private static boolean isTimeout(Throwable failure) {
        return failure instanceof InterruptedIOException
                || (failure.getCause() != null && isTimeout(failure.getCause()));
    }

    private boolean servesAStamp() throws IOException {
        for (String fingerprint : seal.fingerprints()) {
            if (objects.get(stampFolder() + fingerprint, 0, 1).isPresent()) {
                return true;
            }
        }
        // It may be all that is lost.
        stampAgain();
        return false;
    }

    void probe() throws IOException {
        requireKnownSeal();
        String folder = prefix + "probe/";
        String key = folder + "probe";
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        objects.put(key, bytes);
        boolean isRight = Arrays.equals(objects.get(key, 2, 5).orElse(null), Arrays.copyOfRange(bytes, 2, 7))
                && objects.list(folder, folder, 1).equals(List.of(key));
        objects.delete(key);
        if (!isRight || objects.get(key, 0, 1).isPresent()) {
            throw new IOException("The " + objects + " does not show what has just been written or deleted");
        }
    }

    private <T> T request(Request<T> request) throws IOException {
        if (MUST_NOT_WAIT.isBound()) {
            throw new ColdReadException();
        } else if (isClosed) {
            throw new IOException("The node is stopping");
        }
        try {
            requireKnownSeal();
            T answer = request.make();
            counters.hasLastRequestFailed = false;
            return answer;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    IOException notGivenBack() {
        return failed(new IOException("The store does not give back what it has just been given"));
    }

    private IOException failed(IOException failure) {
        if (!isClosed) {
            counters.onFailure(failure);
        }
        return failure;
    }

    private void requireKnownSeal() throws IOException {
        if (!isSealKnown) {
            List<String> stamps = objects.list(stampFolder(), stampFolder(), KEYS_PER_LISTING);
            if (!stamps.isEmpty()
                    && seal.fingerprints().stream().noneMatch(own -> stamps.contains(stampFolder() + own))) {
                throw new IOException("The " + objects
                        + " was sealed with another key than \"cold.seal\" names. Put that key back. If it"
                        + " is lost, delete " + prefix + " there, and the node refills it from other members");
            }
            isSealKnown = true;
        }
    }

    /** From now on every request fails at once. */
    void close() {
        isClosed = true;
    }

    private String folderOf(int partition) {
        return prefix + HexFormat.of().toHexDigits(partition) + "/";
    }

    private String keyOf(SegmentName name) {
        return folderOf(name.partition()) + name.text();
    }

    private String resumeKeyOf(int partition) {
        return folderOf(partition) + "resume";
    }

    private String startFolderOf(int partition) {
        return prefix + "starts/" + HexFormat.of().toHexDigits(partition) + "/";
    }

    private String governanceKeyOf(long afterHeight) {
        return prefix + "governance/" + HexFormat.of().toHexDigits(afterHeight);
    }

    private String stampFolder() {
        return prefix + "seals/";
    }

    private String decisionsKey() {
        return prefix + "decisions";
    }

    private String rescuesKey() {
        return prefix + "rescues";
    }

    private String reserveKey() {
        return prefix + "reserve";
    }
}
