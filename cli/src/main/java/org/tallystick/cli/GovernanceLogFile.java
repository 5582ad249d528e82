package org.tallystick.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.GovernanceAudit;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.ledger.trust.EpochProof;

/** A copy of the governance log with its certificates, for a machine without a network or a party without a credential. */
final class GovernanceLogFile {
    private record Contents(List<EpochProof> changes, List<CertifiedRange> history) {
        static Contents read(ByteReader in) {
            return new Contents(
                    in.list(SeatChange.MAX_EPOCH, EpochProof::read), in.list(Integer.MAX_VALUE, CertifiedRange::read));
        }
    }

    private GovernanceLogFile() {}

    static void write(Path file, Roster roster, List<CertifiedRange> history) {
        try {
            Files.write(
                    file,
                    new ByteWriter()
                            .list(EpochProof.chainOf(roster))
                            .list(history)
                            .toArray(),
                    StandardOpenOption.CREATE_NEW);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static GovernanceAudit verify(Path file, Roster roster) {
        try {
            Contents contents = ByteReader.decode(Files.readAllBytes(file), Contents::read);
            return GovernanceAudit.of(EpochProof.extend(roster, contents.changes), contents.history);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InvalidProofException | MalformedException e) {
            throw new CommandException(file + " is NOT the governance log of the exchange " + roster.name() + ": "
                    + e.getMessage() + ". Believe nothing in it. Export it again with `tally proposal verify --out`.");
        }
    }
}
