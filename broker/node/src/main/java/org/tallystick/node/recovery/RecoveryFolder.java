package org.tallystick.node.recovery;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.proof.InvalidProofException.check;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallystick.config.ConfigException;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.governance.SignedRecovery;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.GroupTree;
import org.tallystick.ledger.roster.Roster;

/**
 * The folder that the members pass around during one recovery of one group. Each adds files under its own name. Nothing in it
 * is trusted: every file is signed or proves itself.
 */
public final class RecoveryFolder {
    private static final int MAX_PART_BYTES = 1024 * Limits.MIB;
    private static final String CUT_SHORT = "it has been cut short";

    /** Each is its first line, and then parts that begin with their length. */
    record Kind(String extension) {
        static final Kind REPORT = new Kind("report");
        static final Kind BATCHES = new Kind("batches");
        static final Kind APPROVAL = new Kind("approval");

        /** The governance log, as the member's node in that group has it. Those further down the tree share one name. */
        static Kind governanceIn(int group) {
            return new Kind("governance-" + (group > GroupTree.MAX_CHILDREN ? "below" : group));
        }

        static List<Kind> ofGovernance() {
            return IntStream.rangeClosed(1, GroupTree.MAX_CHILDREN + 1)
                    .mapToObj(Kind::governanceIn)
                    .toList();
        }

        byte[] firstLine() {
            return ("tallystick-recovery-" + extension() + "-1\n").getBytes(StandardCharsets.US_ASCII);
        }
    }

    /** What an authority hands back. It holds all that was signed, so that a node need not plan again. */
    record SignedPlan(RecoveryPlan plan, RecoveryBases bases, ApprovedRecovery.Approval approval) implements Encodable {
        static SignedPlan read(ByteReader in) {
            return new SignedPlan(RecoveryPlan.read(in), RecoveryBases.read(in), ApprovedRecovery.Approval.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(plan).put(bases).put(approval);
        }
    }

    interface PartReader<T> {
        void accept(T part) throws InvalidProofException;
    }

    private final Path path;
    private final Roster roster;

    public RecoveryFolder(Path path, Roster roster) {
        this.path = path;
        this.roster = roster;
    }

    Path path() {
        return path;
    }

    Path file(int member, Kind kind) {
        return path.resolve(roster.memberName(member) + "." + kind.extension());
    }

    /** The folder of a recovery is used again after members have been replaced, so a file may bear any name that the seat has had. */
    private Path existing(int member, Kind kind) {
        return IntStream.iterate(roster.epoch(), epoch -> epoch >= 0, epoch -> epoch - 1)
                .mapToObj(epoch -> roster.memberNameIn(epoch, member))
                .distinct()
                .map(name -> path.resolve(name + "." + kind.extension()))
                .filter(Files::exists)
                .findFirst()
                .orElse(file(member, kind));
    }

    /** Those that have left since count too, for a plan that they have helped to make. */
    List<Integer> membersWith(Kind kind) {
        return IntStream.range(0, roster.members().size())
                .filter(member -> Files.exists(existing(member, kind)))
                .boxed()
                .toList();
    }

    /**
     * The file gets its name only once it is whole. The draft is always a new file, because a rival may have left a link to this
     * member's keys under its name, or a pipe. Neither deleting nor renaming follows a link.
     */
    Path write(int member, Kind kind, Consumer<Consumer<Encodable>> parts) throws IOException {
        Files.createDirectories(path);
        Path file = file(member, kind);
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        Files.deleteIfExists(draft);
        try (var out = new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(draft, StandardOpenOption.CREATE_NEW)))) {
            out.write(kind.firstLine());
            parts.accept(part -> writePart(out, part.encode()));
        }
        return Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void writePart(DataOutputStream out, byte[] part) {
        try {
            out.writeInt(part.length);
            out.write(part);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads one part at a time, as supplied batches may be many. Returns what is wrong with the file, if anything is. */
    <T> Optional<String> read(int member, Kind kind, Function<ByteReader, T> decode, PartReader<T> reader)
            throws IOException {
        Path file = existing(member, kind);
        if (!Files.isRegularFile(file)) {
            return Optional.of(file.getFileName() + " is not a file");
        }
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            require(Arrays.equals(in.readNBytes(kind.firstLine().length), kind.firstLine()), "its first line is wrong");
            byte[] prefix = in.readNBytes(Integer.BYTES);
            require(
                    prefix.length > 0
                            || kind.equals(Kind.BATCHES)
                            || Kind.ofGovernance().contains(kind),
                    CUT_SHORT);
            for (; prefix.length > 0; prefix = in.readNBytes(Integer.BYTES)) {
                int length = ByteReader.decode(prefix, ByteReader::u32);
                require(length <= MAX_PART_BYTES, "a part of it is too long");
                byte[] part = in.readNBytes(length);
                require(part.length == length, CUT_SHORT);
                reader.accept(ByteReader.decode(part, decode));
            }
            return Optional.empty();
        } catch (MalformedException | InvalidProofException e) {
            return Optional.of(file.getFileName() + " is not valid: " + e.getMessage());
        }
    }

    /** Gives the planner every report that is valid. Returns what is wrong with the others, by member. */
    Map<Integer, String> addReportsTo(RecoveryPlanner planner, Consumer<NodeReport> onValid) throws IOException {
        var problems = new TreeMap<Integer, String>();
        for (int member : membersWith(Kind.REPORT)) {
            read(member, Kind.REPORT, NodeReport.WithSignature::read, signed -> {
                        planner.addReport(member, signed);
                        onValid.accept(signed.report());
                    })
                    .ifPresent(problem -> problems.put(member, problem));
        }
        return problems;
    }

    /** The first report in the member's file, not yet verified. */
    Optional<NodeReport> statedReportOf(int member) throws IOException {
        var found = new ArrayList<NodeReport.WithSignature>();
        var _ = read(member, Kind.REPORT, NodeReport.WithSignature::read, found::add);
        return found.stream().findFirst().map(NodeReport.WithSignature::report);
    }

    /** When the member's node made its report, or later. Empty unless that is valid. */
    Optional<Long> timeOfReport(int member) throws IOException {
        var found = new ArrayList<Long>();
        var _ = read(member, Kind.REPORT, NodeReport.WithSignature::read, signed -> {
            NodeReport report = signed.report();
            check(report.group() < roster.groups().size(), "it is of no group");
            new RecoveryPlanner(roster, report.group(), report.number()).addReport(member, signed);
            found.add(Statement.Progress.millisOf(report.counter()));
        });
        return found.stream().findFirst();
    }

    /**
     * The approvals whose signatures are right, by the plan that they are for.
     *
     * @param problems is told what is wrong with the others
     */
    Map<RecoveryPlan, List<SignedPlan>> approvals(Consumer<String> problems) throws IOException {
        var byPlan = new LinkedHashMap<RecoveryPlan, List<SignedPlan>>();
        for (int member : membersWith(Kind.APPROVAL)) {
            var parts = new ArrayList<SignedPlan>();
            read(member, Kind.APPROVAL, SignedPlan::read, signed -> {
                        check(
                                parts.isEmpty() && signed.approval().member() == member,
                                "it is not one approval of this member");
                        check(signed.approval().isValidFor(signed.plan(), roster), "its signature is wrong");
                        check(
                                signed.bases().digest().equals(signed.plan().bases()),
                                "its bases are not those that were signed");
                        parts.add(signed);
                    })
                    .ifPresent(problems);
            parts.forEach(signed -> byPlan.computeIfAbsent(signed.plan(), _ -> new ArrayList<>())
                    .add(signed));
        }
        return byPlan;
    }

    /**
     * The recovery as it is put in the governance log. Keys and members may have changed since it was signed, so this looks for
     * it under the latest epoch in which a quorum has.
     *
     * @throws ConfigException if there is no such epoch
     */
    public ApprovedRecovery approvedRecovery() throws IOException {
        for (int epoch = roster.epoch(); epoch >= 0; epoch--) {
            var then = new RecoveryFolder(path, roster.asOf(epoch));
            if (then.mostApproved(_ -> {}).size() >= then.roster.generation().quorum()) {
                return then.approved().approved();
            }
        }
        return approved().approved();
    }

    /** The plans that a quorum of members has signed, each with a key of any epoch, and their bases. That is not enough to enact one. */
    Map<RecoveryPlan, RecoveryBases> plansOfAQuorum() throws IOException {
        var signers = new HashMap<RecoveryPlan, Set<Integer>>();
        var plans = new HashMap<RecoveryPlan, RecoveryBases>();
        for (int epoch = 0; epoch <= roster.epoch(); epoch++) {
            new RecoveryFolder(path, roster.asOf(epoch)).approvals(_ -> {}).forEach((plan, all) -> {
                Set<Integer> members = signers.computeIfAbsent(plan, _ -> new HashSet<>());
                all.forEach(signed -> members.add(signed.approval().member()));
                if (members.size() >= quorumOfAnyKeysFor(all.getFirst())) {
                    plans.put(plan, all.getFirst().bases());
                }
            });
        }
        return plans;
    }

    /**
     * A plan of that recovery that a quorum has signed, and more than f members with their present keys. So an honest member has worked
     * it out and signed it, which thieves of retired keys cannot feign.
     */
    Optional<SignedPlan> vouchedPlan(int group, int number) throws IOException {
        Set<RecoveryPlan> ofAQuorum = plansOfAQuorum().keySet();
        return approvals(_ -> {}).values().stream()
                .filter(signed -> signed.size() > roster.group(0).maxFaulty())
                .map(List::getFirst)
                .filter(signed ->
                        signed.plan().group() == group && signed.plan().number() == number)
                .filter(signed -> ofAQuorum.contains(signed.plan()))
                .findFirst();
    }

    private int quorumFor(SignedPlan signed) {
        int group = signed.plan().group();
        return group < roster.groups().size()
                ? SignedRecovery.quorumToEnact(signed.bases(), roster, group)
                : roster.generation().quorum();
    }

    /** The smaller quorum after a leave is one of present keys. With retired ones it takes that of the planners. */
    private int quorumOfAnyKeysFor(SignedPlan signed) {
        int group = signed.plan().group();
        return group < roster.groups().size()
                ? Math.max(
                        quorumFor(signed),
                        roster.generationOfKeys(group, signed.bases().keyEpoch())
                                .quorum())
                : quorumFor(signed);
    }

    private List<SignedPlan> mostApproved(Consumer<String> problems) throws IOException {
        return approvals(problems).values().stream()
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    private List<ApprovedRecovery.Approval> approvalsByRetiredKeys(RecoveryPlan plan) throws IOException {
        var found = new TreeMap<Integer, ApprovedRecovery.Approval>();
        for (int member : membersWith(Kind.APPROVAL)) {
            var _ = read(member, Kind.APPROVAL, SignedPlan::read, signed -> {
                ApprovedRecovery.Approval approval = signed.approval();
                if (approval.member() == member
                        && approval.wasEverValidFor(plan, roster)
                        && !approval.isValidFor(plan, roster)) {
                    found.put(member, approval);
                }
            });
        }
        return List.copyOf(found.values());
    }

    /**
     * If retired keys make up its quorum, only a node that is in this recovery already will take it.
     *
     * @throws ConfigException unless a quorum has signed one plan, and more than f of them with their present keys
     */
    SignedRecovery approved() throws IOException {
        var problems = new StringBuilder();
        List<SignedPlan> most =
                mostApproved(problem -> problems.append(' ').append(problem).append('.'));
        int quorum = most.isEmpty() ? roster.generation().quorum() : quorumFor(most.getFirst());
        var approvals = new ArrayList<>(most.stream().map(SignedPlan::approval).toList());
        if (most.size() > roster.group(0).maxFaulty()) {
            approvalsByRetiredKeys(most.getFirst().plan()).stream()
                    .filter(retired -> most.size() < quorum
                            || (roster.hasLeft(retired.member()) && most.size() < quorumOfAnyKeysFor(most.getFirst())))
                    .forEach(approvals::add);
        }
        if (approvals.size() < quorum) {
            throw new ConfigException(
                    "Nothing was done. A recovery takes the approval of " + quorum + " members, and " + path
                            + " holds " + most.size()
                            + " for one plan that this roster's authority keys have signed. Collect the"
                            + " files that `tally recover sign` writes." + problems);
        }

        return new SignedRecovery(
                new ApprovedRecovery(most.getFirst().plan(), approvals),
                most.getFirst().bases());
    }
}
