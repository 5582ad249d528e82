package org.tallystick.client.engine.verify;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;

/**
 * The members that a client may talk to, and how many of them must agree on something that none can prove. Any message may bring
 * proof that a member has joined or left, so ask for a number at the moment of judging, and never keep it.
 */
public final class MemberSet {
    private final int chosenHome;
    private final int ownMember;
    private final boolean isHomeOnly;
    private int home;
    private int mask;
    private List<Integer> all;
    private int maxFaulty;
    private int quorum = 1;

    private MemberSet(int home, int ownMember, boolean isHomeOnly) {
        this.chosenHome = home;
        this.ownMember = ownMember;
        this.home = home;
        this.mask = 1 << home;
        this.isHomeOnly = isHomeOnly;
        this.all = List.of(home);
    }

    public static MemberSet of(Identity identity, ClientOptions options) {
        Roster roster = identity.roster();
        int home = Objects.checkIndex(
                Objects.requireNonNullElse(
                        options.home(), identity.credential().app().member()),
                roster.members().size());
        var members = new MemberSet(home, identity.credential().app().member(), options.homeOnly());
        members.follow(roster.generation());
        return members;
    }

    void follow(Generation generation) {
        if (!isHomeOnly) {
            all = generation.seats().boxed().toList();
            mask = generation.mask();
            home = has(chosenHome) ? chosenHome : has(ownMember) ? ownMember : all.get(0);
            maxFaulty = generation.maxFaulty();
            quorum = generation.quorum();
        }
    }

    /** The member that the client prefers. If that has left, it is the app's own. */
    public int home() {
        return home;
    }

    /** Whether the application has chosen to take its home's word alone. */
    public boolean isHomeOnly() {
        return isHomeOnly;
    }

    public List<Integer> all() {
        return all;
    }

    /** A bit for the seat of each of {@link #all}. */
    public int mask() {
        return mask;
    }

    public boolean has(int member) {
        return (mask >>> member & 1) != 0;
    }

    public boolean areAllIn(BitSet some) {
        return all.stream().allMatch(some::get);
    }

    public int size() {
        return all.size();
    }

    /** How many of {@link #all} may lie. */
    public int maxFaulty() {
        return maxFaulty;
    }

    /** Among so many, at least one honest member has attested whatever is certified. */
    public int quorum() {
        return quorum;
    }
}
