package org.tallystick.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Governance;
import org.tallystick.ledger.governance.Change;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that makes a proposal. */
final class ProposalOptions {
    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            description = "For the other members to read. It stays in the log for ever.")
    private String reason = "";

    @Option(
            names = "--valid-for",
            paramLabel = "AGE",
            converter = Units.Age.class,
            description = "How long it stays open for votes. Default: 14d.")
    private @Nullable Long validMillis;

    @Mixin
    private SigningOptions signing = new SigningOptions();

    GovernanceOptions governance() {
        return signing.governance();
    }

    /** For a change that takes no vote. There it can only bound when a saved one may be submitted. */
    boolean hasAValidityWithoutUse() {
        return validMillis != null && !signing.savesIt();
    }

    void propose(Change... changes) {
        propose((_, _) -> List.of(changes));
    }

    void propose(SigningOptions.Request request) {
        signing.propose(reason, validMillis == null ? Governance.USUAL_VALIDITY.toMillis() : validMillis, request);
    }
}
