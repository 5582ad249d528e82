package org.tallystick.cli;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.tallystick.client.model.ClientException;
import org.tallystick.config.ConfigException;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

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
            LagCommand.class,
            GatewayCommand.class,
            FindCommand.class,
            MirrorCommand.class,
            ReceiptCommand.class,
            VerifyCommand.class,
            AnchorCommand.class,
            OpenCommand.class,
            ExportCommand.class,
            AuditCommand.class,
            StatusCommand.class,
            DoctorCommand.class,
            KeysCommand.class,
            RosterCommand.class,
            GroupCommand.class,
            CredentialCommand.class,
            GrantCommand.class,
            ProposeCommand.class,
            ProposalCommand.class,
            LimitCommand.class,
            RecoverCommand.class,
            NodeCommand.class
        },
        footer = {
            "  cache       Make the cache with which nodes, gateways and commands start faster.",
            "  bench       Run a workload with faults against a fresh exchange, and judge it.",
            "  simulate    Run the protocol in the deterministic simulator.",
            "%nNew here? Try: ./tally demo"
        })
public final class Tally extends BareTally {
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
        System.exit(run(args));
    }

    /** Runs one command on this process's standard descriptors, and returns its exit code. */
    public static int run(String[] args) {
        String command = args.length == 0 ? "" : args[0];
        var out = new SafeOutput(FileDescriptor.out);
        System.setOut(out.printer());
        System.setErr(new SafeOutput(FileDescriptor.err).printer());
        int exitCode = execute(args);
        // To call a publish failed that was acknowledged would have its messages sent twice.
        if (out.failure().isPresent() && !command.equals("publish")) {
            System.err.println("tally: The command ran, but its output could not be written: "
                    + CommandException.describe(out.failure().get()));
            exitCode = Math.max(exitCode, 1);
        }
        return exitCode;
    }

    private static int execute(String[] args) {
        // Java puts this character for bytes that it cannot decode. Signing that would log what nobody wrote.
        if (Arrays.stream(args).anyMatch(argument -> argument.indexOf('\ufffd') >= 0)) {
            System.err.println("tally: Nothing was done, because an argument is not text in this locale's encoding."
                    + " Write it in UTF-8, and set LC_ALL to a UTF-8 locale that `locale -a` lists.");
            return CommandLine.ExitCode.USAGE;
        }
        // A shell's * gives the names of a rival's files. One named -h would make `tally verify *` exit 0.
        // One named -- would go unchecked.
        int separator = Arrays.asList(args).indexOf("--");
        Optional<String> ambiguous = Arrays.stream(args, 0, separator < 0 ? args.length : separator + 1)
                .filter(argument -> argument.length() > 1 && argument.startsWith("-"))
                .filter(argument -> Files.exists(Path.of(argument), LinkOption.NOFOLLOW_LINKS))
                .findFirst();
        if (ambiguous.isPresent()) {
            System.err.println(
                    "tally: Nothing was done, because " + SafeText.printable(ambiguous.get())
                            + " looks like an option, and is the name of a file here. Write ./ before the names of files, or rename it.");
            return CommandLine.ExitCode.USAGE;
        }
        return commandLineFor(args)
                .setColorScheme(CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
                // A key or a file name may start with @.
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, new SecondsConverter())
                .registerConverter(AppSet.class, new AudienceConverter())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setExecutionExceptionHandler((failure, command, _) -> report(failure, command.getErr()))
                .execute(args);
    }

    /** Picocli reads every option of every subcommand that it is given, which takes longer than most commands do. */
    private static CommandLine commandLineFor(String[] args) {
        return Arrays.stream(Tally.class.getAnnotation(Command.class).subcommands())
                .filter(command -> args.length > 0
                        && args[0].equals(command.getAnnotation(Command.class).name()))
                .findFirst()
                .map(command -> new CommandLine(new BareTally()).addSubcommand(command))
                .orElseGet(() -> new CommandLine(new Tally()));
    }

    private static int report(Throwable failure, PrintWriter err) {
        Throwable cause = unwrap(failure);
        switch (cause) {
            case CommandException _ -> err.println("tally: " + cause.getMessage());
            // These may quote a rival's file, or a member's answer.
            case ClientException _, ConfigException _, ServedElsewhereException _ ->
                err.println(SafeText.printable("tally: " + cause.getMessage()));
            case MalformedException _ ->
                err.println(SafeText.printable("tally: Nothing was done, because " + cause.getMessage() + "."));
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
        return failure instanceof CompletionException && cause != null ? unwrap(cause) : failure;
    }
}
