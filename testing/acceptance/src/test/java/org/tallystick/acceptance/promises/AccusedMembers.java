package org.tallystick.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.node.local.LocalNode;

/** Whom the nodes accuse, by evidence or in their logs. */
public final class AccusedMembers {
    private static final Pattern REJECTION = Pattern.compile("Rejected a message from ([a-z-]+)");

    private AccusedMembers() {}

    /** Demands that each file verifies under the founding roster and names only liars. Returns how many there are. */
    public static int requireOnly(Collection<String> liars, FaultyExchange exchange) throws IOException {
        int files = 0;
        Set<String> named = new TreeSet<>();
        for (int node = 0; node < exchange.folder().nodeCount(); node++) {
            LocalNode accuser = exchange.local().node(node);
            if (!liars.contains(accuser.name())) {
                REJECTION.matcher(accuser.log()).results().forEach(line -> named.add(line.group(1)));
            }
            Path folder = exchange.dataFolder(node).resolve("evidence");
            try (Stream<Path> all = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
                for (Path file : all.filter(path -> path.toString().endsWith(ProvenOffence.FILE_SUFFIX))
                        .toList()) {
                    files++;
                    try {
                        ProvenOffence.fromFile(Files.readAllBytes(file), exchange.roster())
                                .culprits()
                                .forEach(culprit -> named.add(culprit.name()));
                    } catch (InvalidProofException e) {
                        throw new AssertionError(file + " is not valid evidence", e);
                    }
                }
            }
        }
        assertThat(named).as("members that are accused").isSubsetOf(liars);
        return files;
    }
}
