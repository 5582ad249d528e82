package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.TopicList;
import org.tallystick.config.AtomicFile;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.Folders;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.audit.AuditReport;
import org.tallystick.ledger.audit.AuditedLog;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.NodeConfig;
import org.tallystick.node.audit.FolderAudit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "audit",
        description = {
            "Verify an export, a stopped node's data folder, or the live members against one another.",
            "It says where and how anything differs, and exits 0 only if nothing does. It changes nothing in a folder.",
            "Of the live members it reads the topics that the app may read, and lists the others."
        })
final class AuditCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "EXPORT|FOLDER",
            arity = "0..1",
            description = "Leave it out to audit the live members, as the app of --profile.")
    private @Nullable Path subject;

    @Option(
            names = "--roster",
            paramLabel = "FILE",
            description = "For an export or a folder. It is all that the audit trusts, so use your own copy.")
    private @Nullable Path rosterFile;

    @Option(
            names = "--node",
            paramLabel = "FILE",
            description =
                    "For a folder whose node keeps cold history: its configuration, so that all of that is verified too.")
    private @Nullable Path nodeFile;

    @Option(names = "--topic", paramLabel = "NAME", description = "Of the live members, compare only these topics.")
    private List<String> topics = new ArrayList<>();

    @Option(names = "--evidence", paramLabel = "DIR", description = "Where to save evidence of a fork. Default: here.")
    private Path evidenceFolder = Path.of("");

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    private final AuditReport report = new AuditReport();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (subject == null) {
            return auditMembers();
        }
        if (rosterFile == null || !topics.isEmpty()) {
            throw new CommandException("An export or a folder is audited whole, against --roster FILE.");
        }
        Roster roster = RosterFile.read(rosterFile);
        return Files.isDirectory(subject) && !Files.exists(subject.resolve(PeriodFolder.PROOF_NAME))
                ? auditFolder(subject, roster)
                : new FileChecker(roster, false, List.of(subject)).check(null);
    }

    private int auditFolder(Path folder, Roster roster) throws IOException {
        Path scratch = Files.createTempDirectory("tallystick-audit-");
        Optional<String> owner;
        try (var _ = new ProgressBar("Auditing", report::fractionDone)) {
            owner = FolderAudit.run(
                    folder,
                    nodeFile == null
                            ? null
                            : NodeConfig.readAll(List.of(nodeFile)).getFirst().cold(),
                    roster,
                    scratch,
                    report);
        } finally {
            Folders.delete(scratch);
        }
        return conclude(
                folder + owner.map(name -> ", the data of " + name).orElse(""),
                "A folder cannot show that it lacks nothing newer. For that, audit the live members.");
    }

    private int auditMembers() throws IOException, InterruptedException {
        if (profile.onlyMember().isPresent()) {
            throw new CommandException(
                    "Nothing was audited, because this audit compares all members. Leave out --only-member."
                            + " To read one member's copy, use `tally export --only-member`.");
        }
        ClientProfile auditor = profile.read();
        try (TallyClient client = profile.connect(auditor)) {
            // The certified governance log says what may be read. A member's refusal of anything else is a problem.
            AppId app = auditor.credential().app();
            List<Topic> wanted = findTopics(client);
            String member = client.roster().memberName(app.member());
            var logs = new ArrayList<AuditedLog>();
            if (topics.isEmpty() && !app.isGuest()) {
                IntStream.range(0, client.roster().groups().size())
                        .mapToObj(AuditedLog::governanceIn)
                        .forEach(logs::add);
            }
            var closedSince = new ClosedTopics(client, wanted, member, app.name());
            var closed = new ArrayList<Topic>();
            for (Topic topic : wanted) {
                if (topic.access().readers().includes(member, app.name())) {
                    logs.addAll(AuditedLog.allOf(topic));
                } else if (topics.isEmpty()) {
                    closed.add(topic);
                } else {
                    throw new CommandException("Nothing was audited, because " + member + "/" + app.name()
                            + " may not read " + topic.name() + ". " + TopicArguments.whoMayRead(topic, member, app));
                }
            }
            try (var _ = new ProgressBar("Auditing", report::fractionDone)) {
                client.auditor().compare(logs, closedSince::includes, report);
            }
            Roster roster = client.roster();
            int exitCode = conclude(
                    "the " + roster.generation().size() + " members of " + roster.name(),
                    "Each member served all of that, and all copies are the same.");
            for (Topic topic : closed) {
                System.out.println("NOT AUDITED  " + topic.name() + ", which " + member + "/" + app.name()
                        + " may not read. " + TopicArguments.whoMayRead(topic, member, app));
            }
            closedSince.reasons().forEach(reason -> System.out.println("NOT AUDITED  " + reason + "."));
            for (ProvenOffence found : report.summary().cases()) {
                Path file = evidenceFolder.resolve(found.fileName());
                AtomicFile.write(file, found.toFile(roster), AtomicFile.FOR_ALL);
                System.out.println("EVIDENCE  " + file + ": " + found.charge() + ". It was handed to "
                        + SafeText.count(client.report(found).join(), "member") + ".");
            }
            return topics.isEmpty() || closedSince.reasons().isEmpty() ? exitCode : 1;
        }
    }

    /** With the readers that they have now. */
    private List<Topic> findTopics(TallyClient client) {
        topics.forEach(name -> TopicArguments.find(client, name, null));
        TopicList list = client.listTopics().join();
        if (list.possiblyStale()) {
            report.onProblem("No quorum confirmed the governance log, so there may be newer topics or readers.");
        }
        return list.topics().stream()
                .filter(topic -> topics.isEmpty() || topics.contains(topic.name()))
                .toList();
    }

    private int conclude(String what, String ifSound) {
        AuditReport.Summary summary = report.summary();
        boolean isSound = summary.problemCount() == 0;
        boolean isConclusive = summary.inconclusiveLogs() == 0;
        String heading = !isSound ? "NOT SOUND  " : isConclusive ? "SOUND  " : "NOT CONCLUSIVE  ";
        System.out.println(SafeText.printable(heading + what));
        summary.problems().stream().sorted().forEach(problem -> System.out.println("  " + SafeText.printable(problem)));
        if (summary.problemCount() > summary.problems().size()) {
            System.out.println("  And "
                    + SafeText.count(summary.problemCount() - summary.problems().size(), "more problem") + ".");
        }
        System.out.printf(
                Locale.ROOT,
                "Verified in %s: records %,d, batches %,d.%n",
                SafeText.count(summary.partitions(), "partition"),
                summary.records(),
                summary.batches());
        if (summary.unsignedRecords() > 0) {
            System.out.println(VerdictText.unsigned(summary.unsignedRecords()));
        }
        if (!isConclusive) {
            System.out.println(
                    "In " + SafeText.count(summary.inconclusiveLogs(), "partition") + ": " + VerdictText.RETIRED_KEYS);
        }
        if (isSound && isConclusive) {
            System.out.println(ifSound);
        }
        return !isSound ? 1 : isConclusive ? 0 : FileChecker.NOT_CONCLUSIVE;
    }
}
