package org.tallystick.node.recovery;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/** Compares a recovery of group 0 with those of the other groups in the same folder. */
final class OtherGroups {
    private static final int REMEMBERED_SIGNATURES = 1024;

    private OtherGroups() {}

    /**
     * The highest governance height that a certified batch in their files names. A quorum had that much of the log, so a plan for group 0
     * that keeps less has a loss (P1).
     *
     * @param ofRoot the folder of group 0's recovery
     */
    static long governanceNamedBeside(Path ofRoot, IntFunction<Roster> rosterWith) throws IOException {
        Path own = ofRoot.toAbsolutePath().normalize();
        long named = 0;
        if (own.endsWith("group-0")) {
            try (DirectoryStream<Path> siblings = Files.newDirectoryStream(own.resolveSibling("."), "group-[1-9]*")) {
                for (Path sibling : siblings) {
                    for (CertifiedHeader head : headsIn(new RecoveryFolder(sibling, rosterWith.apply(0)))) {
                        if (head.header().governanceHeight() > named && isProven(head, rosterWith)) {
                            named = head.header().governanceHeight();
                        }
                    }
                }
            }
        }
        return named;
    }

    /** What the signed recovery of group 0 keeps, if that lies beside this folder of another group's recovery. */
    static Optional<RecoveryBases> keptByGroupZeroBeside(Path own, Roster roster) throws IOException {
        Path ofRoot = own.toAbsolutePath().normalize().resolveSibling("group-0");
        return new RecoveryFolder(ofRoot, roster)
                .plansOfAQuorum().entrySet().stream()
                        .filter(signed -> signed.getKey().group() == GroupTree.ROOT)
                        .map(Map.Entry::getValue)
                        .findFirst();
    }

    private static List<CertifiedHeader> headsIn(RecoveryFolder folder) throws IOException {
        var claims = new ArrayList<NodeReport.Claim>();
        for (int member : folder.membersWith(RecoveryFolder.Kind.REPORT)) {
            folder.statedReportOf(member).ifPresent(report -> claims.addAll(report.claims()));
        }
        for (int member : folder.membersWith(RecoveryFolder.Kind.BATCHES)) {
            new SupplyFile(folder, member, RecoveryFolder.Kind.BATCHES)
                    .unreported()
                    .ifPresent(facts -> claims.addAll(facts.claims()));
        }
        return claims.stream().flatMap(claim -> Stream.ofNullable(claim.head())).toList();
    }

    /** What is wrong with another group's files is said when that group is signed. */
    private static boolean isProven(CertifiedHeader head, IntFunction<Roster> rosterWith) {
        try {
            new Verifier(rosterWith.apply(head.header().group()), new ProofCache(REMEMBERED_SIGNATURES)).verify(head);
            return true;
        } catch (InvalidProofException | ConfigException e) {
            return false;
        }
    }
}
