package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.Governance;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.QueryResult;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.GovernanceAudit;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.MotionVote;
import org.tallystick.ledger.governance.OpenMotion;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "proposal",
        description = "Read and vote on what members have proposed.",
        synopsisSubcommandLabel = "COMMAND")
final class ProposalCommand {
    private static final int IGNORED_RECORDS_SHOWN = 20;

    @Command(description = "List the proposals, oldest first.")
    void list(
            @Option(names = "--open", description = "Only those that await votes, or `roster enact`.")
                    boolean isOnlyOpen,
            @Mixin GovernanceOptions governance) {
        governance.showDated((catalog, dateMillis) -> tableOf(catalog, dateMillis, isOnlyOpen), Table::print);
    }

    private static Table tableOf(Catalog catalog, long dateMillis, boolean isOnlyOpen) {
        var table = new Table("NUMBER", "STATE", "PROPOSER", "FOR", "AGAINST", "CHANGES");
        for (Decision decision : catalog.decisions().all()) {
            Decision.State state = decision.stateAt(catalog.dateBy(dateMillis));
            if (!isOnlyOpen || state.isPending()) {
                long approvals = decision.countedVotes().stream()
                        .filter(counted -> counted.vote().approves())
                        .count();
                table.add(
                        decision.number(),
                        ProposalText.label(state)
                                + (state == Decision.State.APPROVED
                                        ? ", awaits `roster enact " + decision.number() + "`"
                                        : ""),
                        decision.proposer(),
                        state == Decision.State.OPEN
                                ? decision.side(true, catalog.roster()).size()
                                : approvals,
                        decision.countedVotes().size() - approvals,
                        SafeText.printable(decision.differences().stream()
                                .map(difference -> (difference.after() == null
                                                ? "delete "
                                                : difference.before() == null ? "add " : "")
                                        + difference.what())
                                .collect(Collectors.joining("; "))));
            }
        }
        return table;
    }

    @Command(description = "Show what a proposal changes, and who has voted.")
    void show(@Parameters(paramLabel = "NUMBER") int number, @Mixin GovernanceOptions governance) {
        governance.<String>showDated(
                (catalog, dateMillis) ->
                        ProposalText.describe(ProposalText.numbered(number, catalog), catalog, dateMillis),
                System.out::print);
    }

    @Command(
            description =
                    "Approve a proposal for your member. It takes effect with the last approval that it needs, but a change of the roster only with `roster enact`.")
    void approve(@Parameters(paramLabel = "NUMBER") int number, @Mixin SigningOptions signing) {
        signing.vote(number, true);
    }

    @Command(description = "Reject a proposal for good. This takes back your approval, or withdraws your own proposal.")
    void reject(@Parameters(paramLabel = "NUMBER") int number, @Mixin SigningOptions signing) {
        signing.vote(number, false);
    }

    @Command(description = "Log a proposal or a vote that was signed elsewhere with --out. Any app can.")
    void submit(@Parameters(paramLabel = "FILE") Path file, @Mixin GovernanceOptions governance) throws IOException {
        byte[] signed = Files.readAllBytes(file);
        Function<Governance, CompletableFuture<Decision>> submit;
        Function<Catalog, Optional<Motion>> approved;
        try {
            if (MotionVote.isTypeOf(signed)) {
                MotionVote vote = ByteReader.decode(signed, MotionVote::read);
                submit = online -> online.submit(vote);
                approved = catalog -> catalog.decisions()
                        .on(vote.motion())
                        .filter(_ -> vote.approves())
                        .map(Decision::motion);
            } else {
                OpenMotion proposal = ByteReader.decode(signed, OpenMotion::read);
                submit = online -> online.submit(proposal);
                approved = _ -> Optional.of(proposal.motion());
            }
        } catch (MalformedException e) {
            throw new CommandException(
                    file + " holds no signed proposal or vote (" + e.getMessage() + "), so nothing was sent.");
        }
        try (GovernanceSource source = governance.open()) {
            source.query(approved).value().ifPresent(motion -> SigningOptions.checkIfAResize(motion, source, false));
            SigningOptions.report(submit.apply(source.online()).join(), source);
        }
    }

    @Command(description = "Check the whole history of decisions against the founding roster.")
    int verify(
            @Option(
                            names = "--out",
                            paramLabel = "FILE",
                            description = "Save the history, so that anyone can check it with --history.")
                    @Nullable
                    Path out,
            @Mixin GovernanceOptions governance)
            throws InvalidProofException {
        Path copy = governance.historyFile();
        if (copy != null && out != null) {
            throw new CommandException("Nothing was done: --out saves the live history, so leave out --history.");
        }
        if (copy != null) {
            GovernanceLogFile.Verdict verdict = GovernanceLogFile.verify(copy, governance.roster());
            if (!verdict.isConclusive()) {
                System.out.println(VerdictText.RETIRED_KEYS + "\n");
            }
            print(verdict.audit(), System.currentTimeMillis());
            return verdict.isConclusive() ? 0 : FileChecker.NOT_CONCLUSIVE;
        }
        try (TallyClient client = governance.connect()) {
            QueryResult<List<CertifiedRange>> history =
                    client.governance().history().join();
            GovernanceAudit audit = GovernanceAudit.of(client.roster(), history.value());
            // A copy would keep no trace of the doubt.
            if (out != null && !history.possiblyStale()) {
                GovernanceLogFile.write(out, client.roster(), history.value());
            }
            print(audit, new GovernanceSource.Online(client).dateMillis());
            GovernanceSource.failIfInDoubt(history.possiblyStale());
            return 0;
        }
    }

    private static void print(GovernanceAudit audit, long dateMillis) {
        Catalog catalog = audit.catalog();
        tableOf(catalog, dateMillis, false).print();
        System.out.println();
        audit.ignored().stream()
                .limit(IGNORED_RECORDS_SHOWN)
                .forEach(record -> System.out.println("No effect, at height " + record.height() + ", from "
                        + record.loggedBy() + ": " + record.objection() + "."));
        System.out.println("Verified " + SafeText.count(audit.records(), "record") + ", of which "
                + audit.ignored().size() + " had no effect, with every certificate and vote.");
        System.out.println("The history ends at height " + catalog.head().height() + " with the hash "
                + catalog.head().hash() + ".");
    }
}
