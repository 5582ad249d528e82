package org.tallystick.consensus;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.GroupCommit;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;

/** An auditor who has read all that safety rests on need not read the heuristics. These rules keep that true. */
class CoreWallTest {
    private static final String ROOT = "org.tallystick.consensus";
    private static final String CORE = ROOT + ".core";
    private static final String RULES = ROOT + ".rules";
    private static final int MAX_LINES = 16_081;

    /** The core, what it may use, what checks its inputs, what restarts it after a loss beyond f, and what fills a newcomer's disk. */
    private static final List<String> SAFETY_PACKAGES =
            List.of("core", "rules", "durable", "message", "inspect", "recovery", "joining");

    /** These lie among the heuristics, but tell the core what peers hold or have sent, or keep it from acting on outdated governance. */
    private static final List<String> SAFETY_CLASSES = List.of(
            "Replica",
            "TurnClock",
            "health/Heartbeats",
            "health/HeightTable",
            "health/Lag",
            "health/OwedDecisions",
            "health/Peer",
            "health/Peers",
            "health/Rejoins",
            "intake/DeferredProposals",
            "catchup/CatchUp",
            "catchup/LockExchange",
            "catchup/StripeFetcher",
            "catchup/SummaryFetcher",
            "catchup/GovernanceBranch",
            "catchup/GovernanceFetcher",
            "catchup/GovernanceOffers",
            "catchup/LostGovernance",
            "catchup/ParentCheck");

    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(ROOT);

    @Test
    void theCoreAndWhatItUsesKnowNoHeuristic() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE, RULES, ROOT + ".durable", ROOT + ".message")
                .should()
                .dependOnClassesThat(JavaClass.Predicates.resideInAPackage(ROOT + "..")
                        .and(JavaClass.Predicates.resideOutsideOfPackages(
                                CORE, RULES, ROOT + ".durable", ROOT + ".message"))
                        .and(DescribedPredicate.not(
                                JavaClass.Predicates.belongToAnyOf(Environment.class, Clock.class, Effects.class))))
                .check(CODE);
        noClasses()
                .that()
                .resideInAnyPackage(CORE, RULES)
                .should()
                .callMethod(Environment.class, "tuning")
                .check(CODE);
    }

    @Test
    void thePackagesFormNoCycle() {
        slices().matching("org.tallystick.(**)").should().beFreeOfCycles().check(CODE);
    }

    @Test
    void allThatSafetyRestsOnIsSmallEnoughToAudit() throws IOException {
        Path sources = Path.of("src/main/java", ROOT.split("\\."));
        var files = new ArrayList<Path>();
        SAFETY_CLASSES.forEach(name -> files.add(sources.resolve(name + ".java")));
        for (String name : SAFETY_PACKAGES) {
            try (Stream<Path> inPackage = Files.walk(sources.resolve(name))) {
                inPackage.filter(Files::isRegularFile).forEach(files::add);
            }
        }
        long lines = 0;
        for (Path file : files) {
            lines += Files.readAllLines(file).stream()
                    .filter(line -> !line.startsWith("import "))
                    .count();
        }

        assertThat(lines)
                .as("lines but for imports, with comments and blank lines")
                .isBetween(1L, (long) MAX_LINES);
    }

    /** The core's commands are safe whoever gives them. Its inputs are believed, so whoever passes one on could forge it. */
    @Test
    void whoeverGivesTheCoreAnInputIsCounted() {
        List<String> callers = CODE.get(Core.class).getMethodCallsToSelf().stream()
                .filter(call -> call.getName().matches("on[A-Z].*|learn|hears|restore"))
                .map(call -> call.getOriginOwner()
                        .getName()
                        .substring(ROOT.length() + 1)
                        .replaceAll("\\$.*", "")
                        .replace('.', '/'))
                .filter(name -> !name.startsWith("core/"))
                .toList();

        assertThat(callers).contains("Replica").isSubsetOf(SAFETY_CLASSES);
    }

    /** A method without a result is there to change something. Marking a partition only has it looked at again. */
    @Test
    void theHeuristicsChangeTheCoreOnlyThroughItsOneEntrance() {
        Stream<JavaMethodCall> calls = CODE.stream()
                .filter(type -> !isBehindTheWall(type))
                .flatMap(type -> type.getMethodCallsFromSelf().stream());

        assertThat(calls.filter(call -> isBehindTheWall(call.getTargetOwner())
                                && !call.getTargetOwner().isEquivalentTo(Core.class))
                        .filter(call -> call.getTarget().getRawReturnType().isEquivalentTo(void.class))
                        .map(JavaAccess::getName))
                .containsOnly("markChanged", "ifHosted");
        assertThat(CODE.stream().filter(CoreWallTest::isBehindTheWall).flatMap(type -> type.getFields().stream()))
                .noneMatch(field -> field.getModifiers().contains(JavaModifier.PUBLIC)
                        && !field.getModifiers().contains(JavaModifier.FINAL));
        assertThat(callersOf(Catalog.class, "apply")).containsOnly("Partitions");
    }

    @Test
    void aPartitionsStateIsPrivateButForItsListOfWork() {
        assertThat(CODE.get(Partition.class).getFields().stream()
                        .filter(field -> Collections.disjoint(
                                field.getModifiers(), Set.of(JavaModifier.PRIVATE, JavaModifier.FINAL)))
                        .map(JavaField::getName))
                .containsExactlyInAnyOrder("hasStuckSlots", "hasFinishedSlots");
    }

    @Test
    void onlyAPartitionsTransitionsVoteOrMoveItsChain() {
        assertThat(callersOf(GroupCommit.class, "vote", "say")).containsOnly("Partition");
        assertThat(callersOf(
                        Chain.class,
                        "hold",
                        "back",
                        "backOnly",
                        "backNoMoreThan",
                        "certify",
                        "skipTo",
                        "trimTo",
                        "learnMarks",
                        "releaseUnbackedBeyond",
                        "chargeBackedBeyond",
                        "setRetention"))
                .containsOnly("Partition", "Chain");
        assertThat(callersOf(Effects.class, "flush")).containsOnly("Core");
    }

    private static boolean isBehindTheWall(JavaClass type) {
        return List.of(CORE, RULES).contains(type.getPackageName());
    }

    private static Stream<String> callersOf(Class<?> owner, String... methods) {
        return CODE.stream()
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(access -> access.getTargetOwner().isEquivalentTo(owner)
                        && List.of(methods).contains(access.getName()))
                .map(access -> access.getOriginOwner().getSimpleName());
    }
}
