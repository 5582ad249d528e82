package org.tallystick.client.engine.verify;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Identity;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/**
 * The members that a client may talk to, and how many of them must agree on something that none can prove.
 *
 * @param home the member that the client prefers
 * @param maxFaulty how many of {@code all} may lie
 * @param quorum among so many, at least one honest member has attested whatever is certified
 * @param isHomeOnly whether the application has chosen to take its home's word alone
 */
public record MemberSet(int home, List<Integer> all, int maxFaulty, int quorum, boolean isHomeOnly) {
    public static MemberSet of(Identity identity, ClientOptions options) {
        Roster roster = identity.roster();
        int size = roster.members().size();
        int home = Objects.checkIndex(
                Objects.requireNonNullElse(
                        options.home(), identity.credential().app().member()),
                size);
        Group group = roster.group(GroupTree.ROOT);
        return options.homeOnly()
                ? new MemberSet(home, List.of(home), 0, 1, true)
                : new MemberSet(
                        home, IntStream.range(0, size).boxed().toList(), group.maxFaulty(), group.quorum(), false);
    }
}
