package org.tallystick.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tallystick.config.SyncedFiles;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.codec.UnknownVersionException;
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

    /** @param isConclusive false if it is good only on the word of retired keys */
    record Verdict(GovernanceAudit audit, boolean isConclusive) {}

    private GovernanceLogFile() {}

    static void write(Path file, Roster roster, List<CertifiedRange> history) {
        try {
            SyncedFiles.create(
                    file,
                    new ByteWriter()
                            .list(EpochProof.chainOf(roster))
                            .list(history)
                            .toArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For commands that act on the copy, or show it as the truth. */
    static GovernanceAudit verifyConclusively(Path file, Roster roster) {
        Verdict verdict = verify(file, roster);
        if (!verdict.isConclusive()) {
            throw new CommandException("Nothing was done. " + file + " is " + VerdictText.RETIRED_KEYS
                    + " Export it again with `tally proposal verify --out`.");
        }
        return verdict.audit();
    }

    static Verdict verify(Path file, Roster roster) {
        try {
            Contents contents = ByteReader.decode(Files.readAllBytes(file), Contents::read);
            Roster latest = EpochProof.extend(roster, contents.changes);
            try {
                return new Verdict(GovernanceAudit.of(latest, contents.history), true);
            } catch (InvalidProofException byKeysInUse) {
                return new Verdict(GovernanceAudit.trustingRetiredKeys(latest, contents.history), false);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (UnknownVersionException e) {
            throw new CommandException(
                    file + " is of a version that this release cannot read, or is damaged: " + e.getMessage() + ".");
        } catch (InvalidProofException | MalformedException e) {
            throw new CommandException(file + " is NOT the governance log of the exchange " + roster.name() + ": "
                    + e.getMessage() + ". Believe nothing in it. Export it again with `tally proposal verify --out`.");
        }
    }
}
