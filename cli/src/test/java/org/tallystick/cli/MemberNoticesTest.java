package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.trust.RosterProof;

class MemberNoticesTest {
    private static final Path VECTORS = Path.of("../docs/vectors");

    @Test
    void evidenceAgainstANewcomerIsSavedWithTheChangeThatAdmittedIt() throws IOException, InvalidProofException {
        Roster founding = RosterFile.read(VECTORS.resolve("roster-harbour-0.json"));
        byte[] file = Files.readAllBytes(VECTORS.resolve("evidence/new-member.evidence"));
        ProvenOffence found = ProvenOffence.fromFile(file, founding);
        var in = new ByteReader(file);
        in.skipIfNext(ProvenOffence.FIRST_LINE.getBytes(StandardCharsets.US_ASCII));
        Roster latest = RosterProof.read(in).verifierFor(founding, 0).roster();
        var notices = new MemberNotices(founding);
        notices.follow(() -> latest);
        // The command saves it in its working directory.
        Path saved = Path.of(found.fileName());

        try {
            notices.onEvidence(found);

            assertThat(ProvenOffence.fromFile(Files.readAllBytes(saved), founding)
                            .names())
                    .isEqualTo("ferry-line");
        } finally {
            Files.deleteIfExists(saved);
        }
    }
}
