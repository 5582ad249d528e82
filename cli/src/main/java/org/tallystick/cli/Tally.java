package org.tallystick.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.tallystick.client.model.ClientException;
import org.tallystick.config.ConfigException;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point, and the one place where a failure becomes a message and an exit code. */
@Command(
        name = "tally",
        description = "Tallystick: a message broker that rival organizations run together.%n",
        versionProvider = Tally.Version.class,
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            DemoCommand.class,
            DevCommand.class,
            TopicCommand.class,
            PublishCommand.class,
            SubscribeCommand.class,
            GatewayCommand.class,
            ReceiptCommand.class,
            VerifyCommand.class,
            AnchorCommand.class,
            ExportCommand.class,
            AuditCommand.class,
            StatusCommand.class,
            DoctorCommand.class,
            KeysCommand.class,
            RosterCommand.class,
            GroupCommand.class,
            CredentialCommand.class,
            ProposeCommand.class,
            ProposalCommand.class,
            LimitCommand.class,
            RecoverCommand.class,
            NodeCommand.class
        },
        footer = {
            "  bench       Run a workload with faults against a fresh exchange, and judge it.",
            "  simulate    Run the protocol in the deterministic simulator.",
            "%nNew here? Try: ./tally demo"
        })
public final class Tally {
    @SuppressWarnings("UnusedVariable") // Read by picocli.
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    private boolean help;

    @SuppressWarnings("UnusedVariable") // Read by picocli.
    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    private boolean version;

    /** The version that the build wrote into the jar's manifest. */
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Tallystick " + Tally.class.getPackage().getImplementationVersion()};
        }
    }

    private Tally() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Tally())
                // A key or a file name may start with @.
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, new SecondsConverter())
                .registerConverter(AppSet.class, new AudienceConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setExecutionExceptionHandler((failure, command, _) -> report(failure, command.getErr()))
                .execute(args));
    }

    private static int report(Throwable failure, PrintWriter err) {
        Throwable cause = unwrap(failure);
        switch (cause) {
            case CommandException _, ClientException _, ConfigException _, ServedElsewhereException _ ->
                err.println("tally: " + cause.getMessage());
            case MalformedException _ -> err.println("tally: Nothing was done, because " + cause.getMessage() + ".");
            case IOException io -> err.println("tally: " + CommandException.describe(io));
            case UncheckedIOException io -> err.println("tally: " + CommandException.describe(io.getCause()));
            default -> {
                err.println("tally: This is a bug. Please report it, with what follows.");
                cause.printStackTrace(err);
            }
        }
        err.flush();
        return 1;
    }

    static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }
}
