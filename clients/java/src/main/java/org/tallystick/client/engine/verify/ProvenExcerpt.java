package org.tallystick.client.engine.verify;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.GuestExcerpt;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Charter;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.wire.ToClient;

/**
 * What the members tell a guest in place of the governance log. Every placement in it is proven (P10). The rest holds at a height that f + 1
 * equal answers reach, and is the latest once a quorum's are equal.
 */
public final class ProvenExcerpt {
    private final TrustedRoster trusted;
    private final int seat;

    public ProvenExcerpt(TrustedRoster trusted, int seat) {
        this.trusted = trusted;
        this.seat = seat;
    }

    /** @param isConfirmed whether a quorum has shown that it lacks no decision from before the question */
    public record Finding(Catalog catalog, boolean isConfirmed, boolean isExpired) {}

    public Catalog beforeAnyAnswer() {
        return new Catalog(trusted.roster());
    }

    /** Call it for each answer as it comes. */
    public void verify(ToClient.Excerpt answer) throws InvalidProofException {
        for (PlacementProof proof : answer.proofs()) {
            proof.verify(trusted.verifier());
        }
    }

    public boolean isConfirmedBy(List<ToClient.Excerpt> verified) {
        return groupsOf(verified).anyMatch(this::isAQuorum);
    }

    private boolean isAQuorum(List<ToClient.Excerpt> equal) {
        return equal.stream().filter(answer -> !answer.possiblyStale()).count() >= trusted.members.quorum();
    }

    /** A checkpoint that a recovery has lost keeps its certificate. */
    private Stream<List<ToClient.Excerpt>> groupsOf(List<ToClient.Excerpt> verified) {
        return verified.stream()
                .filter(answer -> answer.stating() == null
                        || !trusted.mayBeLost(answer.stating().batch().certificate()))
                .collect(Collectors.groupingBy(ToClient.Excerpt::excerpt, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream();
    }

    /** -1 unless there are enough for one to be honest. */
    private long heightOf(List<ToClient.Excerpt> equal) {
        return equal.stream()
                .map(ToClient.Excerpt::height)
                .sorted(Comparator.reverseOrder())
                .skip(trusted.members.maxFaulty())
                .findFirst()
                .orElse(-1L);
    }

    /** Empty if no member has answered. P5: one member's topics will do to read them, at height 0. */
    public Optional<Finding> conclude(List<ToClient.Excerpt> verified) {
        return groupsOf(verified)
                .max(Comparator.comparing(this::isAQuorum)
                        .thenComparingLong(this::heightOf)
                        .thenComparingInt(equal -> equal.get(0).paths().size()))
                .map(this::findingIn);
    }

    private Finding findingIn(List<ToClient.Excerpt> equal) {
        ToClient.Excerpt newest = Collections.max(
                equal,
                Comparator.comparingInt(answer -> answer.stating() == null
                        ? 0
                        : answer.stating().batch().header().epoch()));
        long height = heightOf(equal);
        GuestExcerpt excerpt = height < 0 ? newest.excerpt().withTopicsOnly() : newest.excerpt();
        learnGroups(excerpt.charters());
        return new Finding(
                Catalog.of(excerpt, Math.max(0, height), newest.proofs(), trusted.roster(), seat),
                isAQuorum(equal),
                // An honest member's clock may be wrong, so f + 1 would not do.
                excerpt.isExpired() && isAQuorum(equal));
    }

    private void learnGroups(List<Charter> charters) {
        Roster grown = trusted.roster();
        for (Charter charter : charters) {
            if (charter.number() == grown.groups().size() && charter.wasSignedByAllOf(grown)) {
                grown = grown.with(charter);
            }
        }
        trusted.learnGroups(grown);
    }
}
