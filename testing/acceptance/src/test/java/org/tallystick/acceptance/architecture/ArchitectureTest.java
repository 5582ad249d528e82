package org.tallystick.acceptance.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.ledger.crypto.SigningKey;

/** The rules of docs/architecture.md that the compiler cannot check. */
@Tag("quick")
class ArchitectureTest {
    /** What each module may use besides itself. */
    private static final Map<String, List<String>> MAY_USE = Map.ofEntries(
            Map.entry("ledger", List.of()),
            Map.entry("config", List.of("ledger")),
            Map.entry("transport", List.of("ledger", "config")),
            Map.entry("client", List.of("ledger", "config", "transport")),
            Map.entry("consensus", List.of("ledger")),
            Map.entry("storage", List.of("ledger", "consensus")),
            Map.entry("serving", List.of("ledger", "consensus")),
            Map.entry("cold", List.of("ledger", "consensus", "storage")),
            Map.entry("node", List.of("ledger", "config", "transport", "consensus", "storage", "cold", "serving")),
            Map.entry("gateway", List.of("ledger", "config", "transport", "client")),
            Map.entry("cli", List.of("ledger", "config", "transport", "client", "node", "gateway")),
            // Test code. The checker judges the rest, so it shares no code with it.
            Map.entry("checker", List.of()),
            Map.entry("knownbugs", List.of()),
            Map.entry(
                    "simulator",
                    List.of("ledger", "config", "consensus", "storage", "cold", "serving", "client", "node", "faults")),
            Map.entry(
                    "stories",
                    List.of(
                            "ledger",
                            "consensus",
                            "storage",
                            "serving",
                            "client",
                            "node",
                            "faults",
                            "simulator",
                            "bench")),
            Map.entry("faults", List.of("ledger", "config", "transport", "consensus", "storage", "serving", "node")),
            Map.entry(
                    "bench",
                    List.of(
                            "ledger",
                            "config",
                            "transport",
                            "consensus",
                            "storage",
                            "cold",
                            "client",
                            "node",
                            "gateway",
                            "faults",
                            "checker")));

    static final Set<String> MODULES = new TreeSet<>(MAY_USE.keySet());

    private static final List<String> SHIPPED = List.of(
            "ledger",
            "config",
            "transport",
            "client",
            "consensus",
            "storage",
            "cold",
            "serving",
            "node",
            "gateway",
            "cli");

    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.tallystick");

    /** Fields and methods, as {@code class.member}, whose results a seed would not replay. */
    private static final Pattern UNREPEATABLE = Pattern.compile(String.join(
            "|",
            "(java\\.(io|net|nio\\.file|nio\\.channels|util\\.logging|lang\\.management)|io\\.netty|org\\.slf4j)\\..*",
            "java\\.lang\\.(Thread|Runtime|ProcessBuilder)\\..*",
            "java\\.lang\\.System\\.(?!arraycopy).*",
            "java\\.lang\\.Object\\.(wait|notify|notifyAll)",
            "java\\.lang\\.(Strict)?Math\\.random",
            "java\\.time\\.(Clock\\..*|InstantSource\\..*|\\w+\\.now)",
            "java\\.security\\.SecureRandom\\..*",
            "java\\.util\\.(Timer\\..*|Date\\..*|UUID\\.randomUUID|random\\.\\w+\\.(getDefault|of))",
            "java\\.util\\.concurrent\\.(Executors|\\w*ThreadPoolExecutor|ForkJoinPool|ThreadLocalRandom|locks)\\..*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|\\w+Timeout|delayedExecutor)",
            "java\\.util\\..*\\.parallel\\w*"));

    private static final ArchRule IS_DETERMINISTIC = noClasses()
            .should()
            .accessTargetWhere(describe("it is I/O, a clock, a thread or unseeded", ArchitectureTest::isUnrepeatable))
            .because("the simulator must replay this code from a seed");

    private static boolean isUnrepeatable(JavaAccess<?> access) {
        String member = access.getTargetOwner().getName() + "." + access.getName();
        String signature = access.getTarget().getFullName();
        return UNREPEATABLE.matcher(member).matches()
                || signature.endsWith("Random.<init>()")
                || signature.equals("java.util.Collections.shuffle(java.util.List)");
    }

    private static String[] packagesOf(Collection<String> modules) {
        return modules.stream().map(name -> "org.tallystick." + name + "..").toArray(String[]::new);
    }

    @ParameterizedTest
    @FieldSource("MODULES")
    void aModuleUsesOnlyWhatItMay(String module) {
        var forbidden = new TreeSet<>(MODULES);
        forbidden.remove(module);
        forbidden.removeAll(Objects.requireNonNull(MAY_USE.get(module)));
        noClasses()
                .that()
                .resideInAnyPackage(packagesOf(List.of(module)))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packagesOf(forbidden))
                .check(CODE);
    }

    @Test
    void theGatewaysPackagesFormLayers() {
        slices().matching("org.tallystick.gateway.(*)..")
                .should()
                .beFreeOfCycles()
                .check(CODE);
    }

    /** A connection and a batch begin with no name. */
    @Test
    void theGatewaysRulesAskForAHabitAndNotForAClient() {
        assertThat(CODE.get(ClientSoftware.class).getFieldAccessesToSelf().stream()
                        .map(access -> access.getOriginOwner().getSimpleName())
                        .distinct())
                .containsExactlyInAnyOrder("ClientSoftware", "KafkaConnection", "IncomingBatch");
    }

    @Test
    void everyClassBelongsToAModuleWithRules() {
        classes().should().resideInAnyPackage(packagesOf(MODULES)).check(CODE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"consensus", "serving", "client.engine", "node.assembly", "node.stages", "faults.lies"})
    void theProtocolHasNoIoClockThreadOrUnseededRandomness(String part) {
        IS_DETERMINISTIC.check(CODE.that(resideInAnyPackage(packagesOf(List.of(part)))));
    }

    @Test
    void thatRuleCatchesEachKindOfOffence() {
        JavaClasses planted = new ClassFileImporter().importClasses(Offender.class);

        assertThat(IS_DETERMINISTIC.evaluate(planted).getFailureReport().getDetails())
                .hasSize(new Offender().offences(Path.of("")).size());
    }

    /** A vote may be signed only once it is on the disk, which only the notary knows. */
    @Test
    void inShippedCodeOnlyTheNotarySignsEnvelopes() {
        assertThat(shippedClassesThatUse(Envelope.class, "sign")).containsExactly(EnvelopeSigner.class.getName());
    }

    @Test
    void inShippedCodeNothingElseSignsWithoutBeingListedHere() {
        assertThat(shippedClassesThatUse(SigningKey.class, "sign"))
                .extracting(name -> name.substring(name.lastIndexOf('.') + 1))
                .containsExactlyInAnyOrder(
                        "Envelope",
                        "Authorship",
                        "Credential",
                        "IdentityClaim",
                        "RosterSignature",
                        "MotionVote",
                        "KeyAnnouncement",
                        "KeyGrant",
                        "KeyPass",
                        "SignedStanding",
                        "TopicEnds$Draft",
                        "Routes",
                        "NodeReport",
                        "SupplyFile",
                        "ApprovedRecovery$Approval");
    }

    private static List<String> shippedClassesThatUse(Class<?> owner, String method) {
        return CODE.that(resideInAnyPackage(packagesOf(SHIPPED))).stream()
                .filter(type -> type.getAccessesFromSelf().stream()
                        .anyMatch(access -> access.getTargetOwner().isEquivalentTo(owner)
                                && access.getName().equals(method)))
                .map(type -> type.getName())
                .toList();
    }

    private static final class Offender {
        List<Supplier<Object>> offences(Path file) {
            return List.of(
                    System::nanoTime,
                    () -> System.currentTimeMillis(),
                    Instant::now,
                    Random::new,
                    SecureRandom::new,
                    Math::random,
                    Thread::currentThread,
                    Executors::newCachedThreadPool,
                    () -> CompletableFuture.supplyAsync(() -> new Random(1)),
                    () -> List.of(1).parallelStream(),
                    () -> Files.exists(file));
        }
    }
}
