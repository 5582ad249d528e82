package org.tallystick.consensus.inspect;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.BadSignature;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.roster.Roster;

/** A peer's message that has passed every check that needs no state. Only the {@link Inspector} makes one. */
public final class InspectedMessage {
    private final int sender;
    private final PeerMessage message;
    private final Roster roster;

    // The inspector fills these in before it hands the object on.
    BitSet admitted = new BitSet(0);
    List<AuthenticSlice> slices = List.of();
    boolean isProofOfMalice;
    int recoverySigners;

    @Nullable
    ProvenOffence proven;

    int lockKeysThrough;
    List<NewView.KeysThrough> keysThrough = List.of();
    private final List<BadSignature> badSignatures = new ArrayList<>(0);

    InspectedMessage(int sender, PeerMessage message, Roster roster) {
        this.roster = roster;
        this.sender = sender;
        this.message = message;
    }

    public int sender() {
        return sender;
    }

    public PeerMessage message() {
        return message;
    }

    /** The one that it was judged by. */
    public Roster roster() {
        return roster;
    }

    /** For a lock chain: the last epoch in which none of the keys behind it was retired. */
    public int lockKeysThrough() {
        return lockKeysThrough;
    }

    /** For each new view. */
    public NewView.KeysThrough keysThrough(int index) {
        return keysThrough.get(index);
    }

    /** For a survey: how many authority keys in use have signed its recovery, or 0 if it proves none. */
    public int recoverySigners() {
        return recoverySigners;
    }

    /** For a proposal: the entries whose slices all come from their publishers. */
    public BitSet admitted() {
        return admitted;
    }

    /** For a relay: the slices that come from their publishers. */
    public List<AuthenticSlice> slices() {
        return slices;
    }

    /** For a proposal or a relay: slices that could not be accepted, at most one of each member's apps. */
    public List<BadSignature> badSignatures() {
        return badSignatures;
    }

    /** For a {@link BadSignature}: true if it has just made this node suspect the apps of the slice's member. */
    public boolean isProofOfMalice() {
        return isProofOfMalice;
    }

    /** For an {@code EvidenceNotice}: what it proves. */
    public ProvenOffence proven() {
        return Objects.requireNonNull(proven);
    }

    void add(BadSignature badSignature) {
        badSignatures.add(badSignature);
    }

    boolean hasBadSignatureOf(int issuer) {
        return badSignatures.stream().anyMatch(badSignature -> badSignature.issuer() == issuer);
    }
}
