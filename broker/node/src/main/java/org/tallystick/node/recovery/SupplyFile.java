package org.tallystick.node.recovery;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.recovery.Reattestation;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.crypto.Signature;
import org.tallystick.ledger.crypto.SignaturePurpose;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.journal.AppNumbers;

/**
 * What one node supplies: its folders' last recoveries, and from level 4 the hash of its member's report. For each data folder there follow its
 * apps, ranges of batches, those beyond a gap, which count once others close that, the headers that it holds at the heights of receipts, and the proofs
 * in which its logs end. Last come its requests and votes for new certificates, its {@link UnreportedFacts}, and its signature. Ranges and headers prove
 * themselves. Only the signature shows that whoever passed the file on has taken nothing out. Files from before level 3 have ranges alone.
 */
final class SupplyFile {
    // A part's first byte. That of a range is 0 or 1.
    private static final int HEADER = 2;
    private static final int SEAL = 3;
    private static final int STRANDED = 4;
    private static final int RECOVERY = 5;
    private static final int APP = 6;
    private static final int REQUEST = 7;
    private static final int VOTE = 8;
    private static final int END = 9;
    private static final int REPORT = 10;
    private static final int UNREPORTED = 11;

    /** @param isWhole false if damage kept the node from supplying all that it should */
    private record Ending(boolean isWhole, Signature signature) {}

    private final RecoveryFolder folder;
    private final int member;
    private final RecoveryFolder.Kind kind;

    /** Of the parts so far, so make one of these for each reading or writing. */
    private Digest hash = new Digest(0, 0, 0, 0);

    private @Nullable Ending ending;
    private long lastHeight;

    SupplyFile(RecoveryFolder folder, int member, RecoveryFolder.Kind kind) {
        this.folder = folder;
        this.member = member;
        this.kind = kind;
    }

    /** @param contents returns false if damage cut any log short */
    Path write(Digest exchange, int number, SigningKey nodeKey, Predicate<Parts> contents) throws IOException {
        return folder.write(member, kind, file -> {
            boolean isWhole = contents.test(new Parts(file));
            Signature signature = nodeKey.sign(message(exchange, number, isWhole));
            file.accept(out -> out.u8(SEAL).bool(isWhole).put(signature));
        });
    }

    /** It leaves out a part that it has had already, since several folders may hold the same. */
    final class Parts {
        private final Consumer<Encodable> file;
        private final Set<Digest> written = new HashSet<>();

        private Parts(Consumer<Encodable> file) {
            this.file = file;
        }

        void addLastRecovery(SignedRecovery last) {
            add(RECOVERY, last);
        }

        void addReport(Digest ownReport) {
            add(REPORT, ownReport);
        }

        void addApp(AppNumbers.App app) {
            add(APP, app);
        }

        void add(SuppliedRange range) {
            addOnce(range);
        }

        void addBeyondAGap(SuppliedRange range) {
            add(STRANDED, range);
        }

        void addHeader(CertifiedHeader besideAReceipt) {
            add(HEADER, besideAReceipt);
        }

        void addEnd(QuorumProof end) {
            add(END, end);
        }

        void addRequest(Reattestation.AttestRequest request) {
            add(REQUEST, request);
        }

        void addVote(QuorumProof vote) {
            add(VOTE, vote);
        }

        void addUnreported(UnreportedFacts facts) {
            if (!facts.isEmpty()) {
                add(UNREPORTED, facts);
            }
        }

        private void add(int firstByte, Encodable part) {
            addOnce(out -> out.u8(firstByte).put(part));
        }

        private void addOnce(Encodable part) {
            byte[] bytes = part.encode();
            if (written.add(Sha256.hash(Sha256.Domain.RECOVERY, bytes, 0, bytes.length))) {
                addToHash(out -> out.raw(bytes));
                file.accept(out -> out.raw(bytes));
            }
        }
    }

    /** The recoveries that its node's folders had last enacted, not yet verified. */
    List<SignedRecovery> lastRecoveries() throws IOException {
        return partsOfKind(RECOVERY, SignedRecovery::read, RecoveryPlanner.MAX_FOLDERS);
    }

    /** Not yet verified. */
    Optional<UnreportedFacts> unreported() throws IOException {
        return partsOfKind(UNREPORTED, UnreportedFacts::read, 1).stream().findFirst();
    }

    /** From level 4, the hash of the report for which it was made. It leaves out what only that report claims. */
    Optional<Digest> report() throws IOException {
        return partsOfKind(REPORT, Digest::read, 1).stream().findFirst();
    }

    /** Those that its node's journal knows by number, not yet verified. Another node's rot may have taken its only record of one. */
    List<AppNumbers.App> apps(int members) throws IOException {
        return partsOfKind(APP, AppNumbers.App::read, members * AppNumbers.MAX_PER_MEMBER);
    }

    /** Not yet verified. A partition has three at most: its last intact certificate, its lock, and what lies beyond a gap. */
    List<QuorumProof> ends() throws IOException {
        return partsOfKind(END, QuorumProof::read, 3 * (Catalog.MAX_HOSTED_PER_GROUP + 1));
    }

    /** A member has one request at most for each partition, and one vote for each request. */
    void addRequestsAndVotesTo(Reattestation anew, int members) throws IOException {
        int partitions = Catalog.MAX_HOSTED_PER_GROUP + 1;
        partsOfKind(REQUEST, Reattestation.AttestRequest::read, partitions).forEach(anew::addRequest);
        partsOfKind(VOTE, QuorumProof::read, members * partitions).forEach(anew::addVote);
    }

    private <T> List<T> partsOfKind(int firstByte, Function<ByteReader, T> read, int most) throws IOException {
        var found = new ArrayList<T>();
        var _ = folder.read(member, kind, in -> in.raw(in.remaining()), part -> {
            if (found.size() < most && part.length > 0 && part[0] == firstByte) {
                found.add(afterFirstByte(part, read));
            }
        });
        return found;
    }

    /** Returns what is wrong with the file, if anything is. The parts before that have been handed out. */
    Optional<String> read(
            RecoveryFolder.PartReader<SuppliedRange> ranges, RecoveryFolder.PartReader<CertifiedHeader> headers)
            throws IOException {
        return read(ranges, _ -> {}, headers);
    }

    /**
     * Offers the ranges of all files again and again, until none is of use, since one file may continue another that follows it. Returns
     * what is wrong with the files.
     */
    static Set<String> offerRanges(RecoveryFolder folder, Taker taker) throws IOException {
        var kinds = new ArrayList<>(List.of(RecoveryFolder.Kind.BATCHES));
        kinds.addAll(RecoveryFolder.Kind.ofGovernance());
        var problems = new LinkedHashSet<String>();
        for (var hasGotFurther = new AtomicBoolean(true); hasGotFurther.getAndSet(false); ) {
            RecoveryFolder.PartReader<SuppliedRange> offer = next -> {
                if (taker.takes(next)) {
                    hasGotFurther.set(true);
                }
            };
            for (RecoveryFolder.Kind kind : kinds) {
                for (int member : folder.membersWith(kind)) {
                    new SupplyFile(folder, member, kind)
                            .read(offer, offer, _ -> {})
                            .ifPresent(problems::add);
                }
            }
        }
        return problems;
    }

    interface Taker {
        boolean takes(SuppliedRange next) throws InvalidProofException;
    }

    /** Reads it with the ranges beyond a gap. */
    Optional<String> read(
            RecoveryFolder.PartReader<SuppliedRange> ranges,
            RecoveryFolder.PartReader<SuppliedRange> stranded,
            RecoveryFolder.PartReader<CertifiedHeader> headers)
            throws IOException {
        return folder.read(member, kind, in -> in.raw(in.remaining()), part -> {
            require(ending == null && part.length > 0, "it has a part too many");
            if (part[0] == SEAL) {
                ending = afterFirstByte(part, in -> new Ending(in.bool(), Signature.read(in)));
                return;
            }
            addToHash(out -> out.raw(part));
            if (part[0] == HEADER) {
                headers.accept(afterFirstByte(part, CertifiedHeader::read));
            } else if (part[0] == STRANDED) {
                stranded.accept(afterFirstByte(part, SuppliedRange::read));
            } else if (part[0] < RECOVERY || part[0] > UNREPORTED) {
                SuppliedRange next = ByteReader.decode(part, SuppliedRange::read);
                ranges.accept(next);
                lastHeight = Math.max(lastHeight, next.range().last().height());
            }
        });
    }

    /** Once it is read: whether the member's node in that group made this very file for that recovery. */
    boolean isSignedFor(int number, Roster roster, int group) {
        VerifyingKey nodeKey = roster.group(group).node(member).keys().signing();
        return ending != null && nodeKey.verifies(message(roster.exchange(), number, ending.isWhole), ending.signature);
    }

    boolean isWhole() {
        return ending != null && ending.isWhole;
    }

    /** That of its highest range. */
    long lastHeight() {
        return lastHeight;
    }

    private static <T> T afterFirstByte(byte[] part, Function<ByteReader, T> read) {
        return ByteReader.decode(Arrays.copyOfRange(part, 1, part.length), read);
    }

    private void addToHash(Encodable part) {
        byte[] bytes = new ByteWriter().put(hash).put(part).toArray();
        hash = Sha256.hash(Sha256.Domain.RECOVERY, bytes, 0, bytes.length);
    }

    private byte[] message(Digest exchange, int number, boolean isWhole) {
        return SignaturePurpose.SUPPLY.message(
                exchange,
                out -> out.string(kind.extension()).u32(number).bool(isWhole).put(hash));
    }
}
