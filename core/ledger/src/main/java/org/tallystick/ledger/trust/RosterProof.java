package org.tallystick.ledger.trust;

import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

/**
 * What a file must bring along for its verifier to know the keys in it.
 *
 * @param neededEpoch the earliest that the verifier's roster may be of. It is 0 if the file stands alone
 * @param changes all of them, or none if it names an epoch
 * @param charter that of the file's group, unless it is a founding one
 */
public record RosterProof(
        int neededEpoch, List<EpochProof> changes, @Nullable Charter charter) implements Encodable {
    /** Files that are checked one after another share most of their signatures. It changes no verdict. */
    public static final SignatureCache CHECKED = new SignatureCache(1 << 14);

    /** Added to an epoch that stands in the place of the count of changes. */
    private static final int NAMES_AN_EPOCH = 1 << 30;

    /** Half of what a file may have. */
    private static final int MAX_CHANGES_BYTES = 16 * Limits.MIB;

    /** Changes with that hash have led from the one roster to the other. */
    private record Extension(Roster known, Digest changes, Roster latest) {}

    /** Files that are checked one after another bring the same changes. It changes no verdict either. */
    private static final AtomicReferenceArray<@Nullable Extension> EXTENSIONS = new AtomicReferenceArray<>(16);

    public RosterProof {
        MalformedException.require(neededEpoch == 0 || changes.isEmpty(), "a file that names an epoch has no changes");
    }

    public RosterProof(List<EpochProof> changes, @Nullable Charter charter) {
        this(0, changes, charter);
    }

    public static RosterProof of(Roster roster, int group) {
        return of(roster, roster.charterOf(group));
    }

    /** It stands alone, unless no file could hold so many changes. */
    public static RosterProof of(Roster roster, @Nullable Charter charter) {
        var whole = new RosterProof(EpochProof.chainOf(roster), charter);
        return roster.seatHistory().proofBytes() > MAX_CHANGES_BYTES ? whole.withoutChanges() : whole;
    }

    public RosterProof withoutChanges() {
        return changes.isEmpty()
                ? this
                : new RosterProof(changes.get(changes.size() - 1).epoch(), List.of(), charter);
    }

    /** The later of that roster and the one that this proves. */
    @SuppressWarnings("ReferenceEquality")
    public Roster extend(Roster known) throws InvalidProofException {
        if (neededEpoch > known.epoch()) {
            throw InvalidProofException.needsRoster(neededEpoch, known.epoch());
        }
        if (changes.stream().allMatch(change -> change.epoch() <= known.epoch())) {
            return known;
        }
        int slot = changes.size() % EXTENSIONS.length();
        Digest digest = MerkleTree.leafHash(out -> out.list(changes));
        Extension last = EXTENSIONS.get(slot);
        if (last == null || last.known != known || !last.changes.equals(digest)) {
            last = new Extension(known, digest, EpochProof.extend(known, changes));
            EXTENSIONS.set(slot, last);
        }
        return last.latest;
    }

    public Verifier verifierFor(Roster known, int group) throws InvalidProofException {
        var verifier = new Verifier(extend(known), CHECKED);
        check(charter == null || charter.number() == group, "the charter is for another group");
        return charter == null ? verifier : verifier.with(charter);
    }

    public static RosterProof read(ByteReader in) {
        if (in.peekU16(0) < NAMES_AN_EPOCH >> Short.SIZE) {
            return new RosterProof(in.list(SeatChange.MAX_EPOCH, EpochProof::read), in.optional(Charter::read));
        }
        int epoch = in.u32() - NAMES_AN_EPOCH;
        MalformedException.require(epoch >= 1 && epoch <= SeatChange.MAX_EPOCH, "an epoch is out of range");
        return new RosterProof(epoch, List.of(), in.optional(Charter::read));
    }

    @Override
    public void write(ByteWriter out) {
        (neededEpoch == 0 ? out.list(changes) : out.u32(NAMES_AN_EPOCH + neededEpoch)).optional(charter);
    }
}
