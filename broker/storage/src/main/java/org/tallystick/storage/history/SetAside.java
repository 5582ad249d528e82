package org.tallystick.storage.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.JournalRepair;
import org.tallystick.storage.journal.Sieve;

/**
 * One partition's batches in the files that the store has set aside after damage. A running node fetches those again, but in a recovery
 * they may be the only copy (P1). They are the ancestors of the highest ranked proof there and, below a gap, of the next certificate.
 */
public final class SetAside implements Remains {
    private static final int RANGE_BYTES = Limits.MIB;

    /** Apps that other nodes know. The damage may have taken the only record here that spells one out. */
    public interface OthersApps {
        List<AppNumbers.App> read() throws IOException;
    }

    private record Link(long height, Digest hash, Digest parent, Sieve.Place place) {}

    private final Sieve sieve;
    private final Predicate<QuorumProof> counts;
    private final Map<Digest, Link> links = new HashMap<>();
    private final List<Sieve.Claim> claims = new ArrayList<>();
    private final Map<Digest, List<Sieve.Claim>> certificates = new HashMap<>();
    private final NavigableMap<Long, Link> line = new TreeMap<>();
    private @Nullable QuorumProof end;

    private SetAside(Sieve sieve, Predicate<QuorumProof> counts) {
        this.sieve = sieve;
        this.counts = counts;
    }

    /**
     * By partition, all that have a proof.
     *
     * @param counts must check the signatures
     */
    public static SortedMap<Integer, SetAside> in(
            Disk disk, FolderStamp stamp, AppNumbers apps, OthersApps others, Predicate<QuorumProof> counts)
            throws IOException {
        var sieve = new Sieve(disk, stamp, apps);
        var all = new TreeMap<Integer, SetAside>();
        var finds = new Sieve.Finds() {
            @Override
            public void onBatch(Batch batch, Sieve.Place place) {
                of(batch.partition())
                        .links
                        .put(batch.hash(), new Link(batch.height(), batch.hash(), batch.parent(), place));
            }

            @Override
            public void onClaim(Sieve.Claim claim) {
                of(claim.leaf().partition()).add(claim);
            }

            private SetAside of(int partition) {
                return all.computeIfAbsent(partition, _ -> new SetAside(sieve, counts));
            }
        };
        List<String> files = JournalRepair.setAsideFiles(disk);
        if (!files.isEmpty()) {
            others.read().forEach(sieve::learn);
        }
        for (String file : files) {
            sieve.search(file, finds);
        }
        all.values().forEach(SetAside::findLine);
        all.values().removeIf(partition -> partition.end == null);
        return all;
    }

    private void add(Sieve.Claim claim) {
        claims.add(claim);
        if (claim.phase() == Phase.ATTEST) {
            certificates
                    .computeIfAbsent(claim.leaf().batchHash(), _ -> new ArrayList<>(1))
                    .add(claim);
        }
    }

    private void findLine() {
        claims.sort(Collections.reverseOrder(
                Comparator.comparingLong((Sieve.Claim claim) -> claim.leaf().view())
                        .thenComparingLong(claim -> claim.leaf().height())
                        .thenComparing(Sieve.Claim::phase)));
        long below = Long.MAX_VALUE;
        for (Sieve.Claim claim : claims) {
            Leaf leaf = claim.leaf();
            boolean isWanted = leaf.height() < below && (end == null || claim.phase() == Phase.ATTEST);
            QuorumProof proof = isWanted ? proofOf(claim).orElse(null) : null;
            if (proof != null) {
                end = end == null ? proof : end;
                below = leaf.height();
                for (Link link = links.get(leaf.batchHash()); link != null; link = links.get(link.parent)) {
                    line.put(link.height, link);
                    below = link.height;
                }
            }
        }
    }

    private Optional<QuorumProof> proofOf(Sieve.Claim claim) {
        try {
            return Optional.of(claim.proof().get()).filter(counts);
        } catch (MalformedException none) {
            return Optional.empty();
        }
    }

    private Optional<QuorumProof> certificateOf(Digest hash) {
        return certificates.getOrDefault(hash, List.of()).stream()
                .flatMap(claim -> proofOf(claim).stream())
                .findFirst();
    }

    /** The highest ranked lock or certificate. Its batch may be gone. */
    public QuorumProof end() {
        return Objects.requireNonNull(end);
    }

    /** The end, if that is a lock, with its batches above the last certificate. */
    public Optional<LockChain> lock() throws IOException {
        var batches = new ArrayList<Batch>();
        for (Link link = links.get(end().leaf().batchHash());
                link != null
                        && batches.size() < Limits.MAX_RANGE_BATCHES
                        && certificateOf(link.hash).isEmpty();
                link = links.get(link.parent)) {
            batches.addFirst(sieve.read(link.place));
        }
        return batches.isEmpty() ? Optional.empty() : Optional.of(new LockChain(end(), batches));
    }

    @Override
    public long nextAfter(long height) {
        return Objects.requireNonNullElse(line.higherKey(height), Long.MAX_VALUE);
    }

    /** The hash of the batch below one that it has. */
    public Digest parentOf(long height) {
        return Objects.requireNonNull(line.get(height)).parent;
    }

    /** It begins at that height. */
    @Override
    public Optional<CertifiedRange> rangeWith(long height) throws IOException {
        return rangeWith(height, List.of());
    }

    /** The same, with batches from elsewhere put before it. Empty unless the last of them is its parent. */
    public Optional<CertifiedRange> rangeWith(long height, List<Batch> before) throws IOException {
        var batches = new ArrayList<>(before);
        CertifiedRange range = null;
        long bytes = before.stream().mapToLong(Batch::sizeBytes).sum();
        for (Link link = line.get(height); link != null; link = line.get(link.height + 1)) {
            Batch batch = sieve.read(link.place);
            bytes += batch.sizeBytes();
            if (batches.size() >= Limits.MAX_RANGE_BATCHES
                    || bytes > (range == null ? Limits.MAX_RANGE_BYTES : RANGE_BYTES)
                    || (!batches.isEmpty() && !batch.follows(batches.getLast()))) {
                break;
            }
            batches.add(batch);
            range = certificateOf(link.hash)
                    .map(certificate -> new CertifiedRange(List.copyOf(batches), certificate))
                    .orElse(range);
        }
        return Optional.ofNullable(range);
    }

    @Override
    public List<Fragment> fragmentsAt(long height) throws IOException {
        Link link = line.get(height);
        return link == null ? List.of() : List.of(Fragment.of(sieve.read(link.place)));
    }
}
