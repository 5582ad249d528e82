package org.tallystick.client.audit;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.wire.ToClient;

/**
 * The members' answers to how far one log has come. A batch that a recovery has lost keeps its certificate, so only their word
 * tells it from the log. They are believed as a subscriber believes them.
 */
final class StatedHeads {
    private final Group group;
    private final Map<Integer, ToClient.HeadProof> byMember = new TreeMap<>();

    StatedHeads(Group group) {
        this.group = group;
    }

    /** Its proof must have been verified. */
    void add(int member, ToClient.HeadProof answer) {
        byMember.put(member, answer);
    }

    /** How many know of nothing newer. */
    long current() {
        return byMember.values().stream().filter(head -> !head.possiblyStale()).count();
    }

    /** On any branch. */
    long highest() {
        return proofs().stream()
                .mapToLong(proof -> proof.header().height())
                .max()
                .orElse(0);
    }

    /** The end of the log, by the heads that are not known to be lost. */
    long keptHeight() {
        KeptHead kept = kept();
        return proofs().stream()
                .filter(proof -> !isLost(proof, kept))
                .mapToLong(proof -> proof.header().height())
                .max()
                .orElse(0);
    }

    List<Integer> membersOnALostBranch() {
        KeptHead kept = kept();
        return byMember.entrySet().stream()
                .filter(answer -> isLost(answer.getValue().proof(), kept))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** That of the latest recovery on which f + 1 members agree, one of which is honest. */
    @Nullable
    KeptHead kept() {
        List<KeptHead> stated = byMember.values().stream()
                .map(ToClient.HeadProof::kept)
                .filter(Objects::nonNull)
                .toList();
        return stated.stream()
                .filter(kept -> Collections.frequency(stated, kept) > group.maxFaulty())
                .max(Comparator.comparingInt(KeptHead::recovery))
                .orElse(null);
    }

    /** True if a quorum knows of no later recovery. It shares an honest member with any quorum that has enacted one. */
    boolean isSureOfWhatWasKept() {
        int believed = recoveryOf(kept());
        return byMember.values().stream()
                        .filter(head -> recoveryOf(head.kept()) <= believed)
                        .count()
                >= group.quorum();
    }

    private List<CertifiedHeader> proofs() {
        return byMember.values().stream()
                .map(ToClient.HeadProof::proof)
                .filter(Objects::nonNull)
                .toList();
    }

    private static boolean isLost(@Nullable CertifiedHeader proof, @Nullable KeptHead kept) {
        return proof != null && kept != null && kept.givesUp(proof.certificate());
    }

    private static int recoveryOf(@Nullable KeptHead kept) {
        return kept == null ? 0 : kept.recovery();
    }
}
