package org.tallystick.acceptance.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;

/** {@code ./check} picks tests by their files' names. This looks at the compiled classes, to find any that it would miss. */
@Tag("quick")
class TestSelectionTest {
    private static final String TEST_ANNOTATION =
            "org\\.junit\\.(.*\\.)?(\\w*Test|TestFactory|TestTemplate)" + "|net\\.jqwik\\.api\\.(Property|Example)";

    @TempDir
    Path folder;

    @Test
    void theFullCheckRunsEveryClassThatHasATest() throws IOException {
        Set<String> listed = list("--full").stream()
                .map(file ->
                        file.replaceAll("[^:]*/src/test/java/|\\.java$", "").replace('/', '.'))
                .collect(Collectors.toSet());
        List<JavaClass> withTests = new ClassFileImporter()
                .importPaths(compiledTests()).stream()
                        .filter(TestSelectionTest::declaresATest)
                        .toList();

        assertThat(withTests).extracting(JavaClass::getName).contains(TestSelectionTest.class.getName());
        assertThat(withTests.stream().filter(type -> !isRun(type, listed)).map(JavaClass::getName))
                .as("classes with a test that no command runs: tools/run-tests says what it looks for")
                .isEmpty();
    }

    @Test
    void theQuickCheckHasTheSimulatorAndRealProcessesAndTheFullOneHasItAll() {
        List<String> quick = list();

        assertThat(quick)
                .anyMatch(file -> file.startsWith("testing/simulator/"))
                .anyMatch(file -> file.contains("/acceptance/client/"));
        assertThat(list("--full")).containsAll(quick).doesNotHaveDuplicates();
    }

    @Test
    void theSmallAndTheLargePartTogetherAreTheFullCheckAndNoJobIsInBoth() throws IOException {
        List<String> small = list(Map.of("CHECK_SIZE", "small"), "--full");
        List<String> large = list(Map.of("CHECK_SIZE", "large"), "--full");

        assertThat(Stream.concat(small.stream(), large.stream())).containsExactlyInAnyOrderElementsOf(list("--full"));
        assertThat(small).containsAll(list());
        assertThat(Files.readAllLines(TallyProcess.ROOT.resolve("tools/large-tests.txt")))
                .as("each line of tools/large-tests.txt names one job")
                .filteredOn(line -> !line.startsWith("#"))
                .hasSameSizeAs(large);
    }

    @Nested
    class ANestedTest {
        @Test
        void countsAsRunOnlyIfTheClassAroundItIsNotSplit() {
            JavaClass nested = new ClassFileImporter()
                    .importClasses(TestSelectionTest.class, ANestedTest.class)
                    .get(ANestedTest.class);
            JavaClass outer = nested.getEnclosingClass().orElseThrow();
            Set<String> split = outer.getMethods().stream()
                    .filter(TestSelectionTest::isATest)
                    .map(method -> method.getName() + ":" + outer.getName())
                    .collect(Collectors.toSet());

            assertThat(isRun(nested, Set.of(outer.getName()))).isTrue();
            assertThat(isRun(outer, split)).isTrue();
            assertThat(isRun(nested, split)).isFalse();
        }
    }

    private List<String> list(String... options) {
        return list(Map.of(), options);
    }

    private List<String> list(Map<String, String> environment, String... options) {
        String script = TallyProcess.ROOT.resolve("tools/run-tests").toString();
        List<String> command =
                Stream.concat(Stream.of(script, "--list"), Stream.of(options)).toList();
        return TallyProcess.start(folder, environment, command)
                .finish()
                .succeeded()
                .lines();
    }

    private static List<Path> compiledTests() throws IOException {
        try (Stream<Path> top = Files.list(TallyProcess.ROOT)) {
            return top.flatMap(path -> Stream.concat(Stream.of(path), children(path)))
                    .map(module -> module.resolve("target/test-classes"))
                    .filter(Files::isDirectory)
                    .toList();
        }
    }

    private static Stream<Path> children(Path path) {
        String[] names = path.toFile().list();
        return names == null ? Stream.empty() : Stream.of(names).map(path::resolve);
    }

    private static boolean declaresATest(JavaClass type) {
        return type.getMethods().stream().anyMatch(TestSelectionTest::isATest);
    }

    private static boolean isATest(JavaMethod method) {
        return method.getAnnotations().stream()
                .anyMatch(annotation -> annotation.getRawType().getName().matches(TEST_ANNOTATION));
    }

    private static boolean isRun(JavaClass type, Set<String> listed) {
        if (type.getModifiers().contains(JavaModifier.ABSTRACT)) {
            return type.getSubclasses().stream().anyMatch(subclass -> isRun(subclass, listed));
        }
        // A class that is split is listed test by test.
        List<String> tests = type.getAllMethods().stream()
                .filter(TestSelectionTest::isATest)
                .map(method -> method.getName() + ":" + type.getName())
                .toList();
        return isRunWhole(type, listed) || (!tests.isEmpty() && listed.containsAll(tests));
    }

    /** A nested class runs only if the class around it runs whole, since a split class's jobs each select one method. */
    private static boolean isRunWhole(JavaClass type, Set<String> listed) {
        if (type.getModifiers().contains(JavaModifier.ABSTRACT)) {
            return type.getSubclasses().stream().anyMatch(subclass -> isRunWhole(subclass, listed));
        }
        if (type.isInnerClass() && type.isAnnotatedWith(Nested.class)) {
            return isRunWhole(type.getEnclosingClass().orElseThrow(), listed);
        }
        return listed.contains(type.getName());
    }
}
