package org.tallystick.client.engine.verify;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;

/**
 * The members that a client may talk to, and how many of them must agree on something that none can prove. Any message may bring
 * proof of more members, so ask for a number at the moment of judging, and never keep it.
 */
public final class MemberSet {
    private final int home;
    private final boolean isHomeOnly;
    private List<Integer> all;
    private int maxFaulty;
    private int quorum = 1;

    private MemberSet(int home, boolean isHomeOnly) {
        this.home = home;
        this.isHomeOnly = isHomeOnly;
        this.all = List.of(home);
    }

    public static MemberSet of(Identity identity, ClientOptions options) {
        Roster roster = identity.roster();
        int home = Objects.checkIndex(
                Objects.requireNonNullElse(
                        options.home(), identity.credential().app().member()),
                roster.members().size());
        var members = new MemberSet(home, options.homeOnly());
        members.follow(roster.generation());
        return members;
    }

    void follow(Generation generation) {
        if (!isHomeOnly) {
            all = IntStream.range(0, generation.size()).boxed().toList();
            maxFaulty = generation.maxFaulty();
            quorum = generation.quorum();
        }
    }

    /** The member that the client prefers. */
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
