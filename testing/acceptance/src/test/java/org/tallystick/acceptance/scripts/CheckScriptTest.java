package org.tallystick.acceptance.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;

/** That {@code ./check} fails when it should, and says why, on a small repository whose Maven only pretends to build. */
class CheckScriptTest {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @TempDir
    Path folder;

    private ScratchCheckout checkout;

    @BeforeEach
    void makeARepositoryThatPasses() throws IOException {
        checkout = ScratchCheckout.with(
                folder, "check", "tools/run-tests", "tools/plan-jobs.awk", "tools/setup/toolchain.sh");
        checkout.writeScript("bin/promtool", "");
        checkout.writeScript("tools/planted-bugs", "");
        checkout.writeScript("testing/model/check", "");
        checkout.writeScript("testing/promise-check/lint", "");
        mavenFailsAt("nothing");
        addTest("core/one", "", "GoodTest", "@Test void holds() {}");
    }

    @Test
    void everyFailureIsNamedAtTheEndAndHidesNoOther() throws IOException {
        addTest("core/one", "", "WrongTest", "@Test void first() { assert false; } @Test void fine() {}");
        addTest("core/one", "", "SetUpTest", "@BeforeAll static void up() { assert false; } @Test void unrun() {}");
        addTest("core/two", "", "ExitTest", "@Test void leaves() { System.exit(0); }");
        addTest("core/two", "", "EmptyTest", "");
        checkout.write("core/unbuilt/src/test/java/UnbuiltTest.java", "");
        addTest("testing/acceptance", "", "LateTest", "@Test void last() { Assertions.fail(\"the reason\"); }");
        checkout.writeScript("tools/planted-bugs", "echo stale; exit 1");
        checkout.writeScript("testing/model/check", "echo forked; exit 1");
        mavenFailsAt("spotless* | *lint");

        Result result = check("--full");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.out()).contains("the reason", "2 passed, 8 failed").doesNotContain("All checks passed");
        List<String> end = result.lines().reversed().subList(0, 11);
        assertThat(String.join("\n", end))
                .contains("WrongTest:first()", "SetUpTest", "ExitTest", "EmptyTest", "UnbuiltTest", "LateTest:last()")
                .contains("stale", "forked", "The formatting", "static analysis");
    }

    @Test
    void whereClassesTakeTurnsAModulesShareOneJvmAndAllOfThemRun() throws IOException {
        addTest("core/one", "", "WrongTest", "@Test void first() { assert false; }");
        addTest("core/one", "@Tag(\"slow\")", "SlowTest", "@Test void holds() {}");
        addTest("core/two", "", "OtherTest", "@Test void holds() {}");

        Result result = checkout.run("PATH=$PWD/bin:$PATH CHECK_JOBS=1 ./check");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.out())
                .contains(
                        "FAILED  WrongTest:first()  [target/check/core.one.src.test.java.GoodTest-and-others]",
                        "2 passed, 1 failed");
    }

    @Test
    void eachTestOfASplitClassRunsOnceAndByItself() throws IOException {
        String alone = "\n@Test\nvoid %s() { assert runs++ == 0; }";
        String body = "static int runs;" + alone.formatted("one") + alone.formatted("oneMore");
        addTest("testing/acceptance", "@Tag(\"split\")", "SplitTest", body);

        assertThat(check("--full testing/acceptance").succeeded().out()).contains("2 passed, 0 failed");
    }

    @Test
    void withASecondQueueEveryJobStillRunsOnceAndOnlyThoseWithNodesWaitForTheStartCache() throws IOException {
        String waits = "@Test void holds() { assert new java.io.File(\"../../cached\").exists(); }";
        String leavesASign =
                "@Test void holds() throws Exception { assert new java.io.File(\"ran\").createNewFile(); }";
        addTest("testing/acceptance", "", "WithNodesTest", waits);
        addTest("testing/simulator", "", "SimulatedTest", leavesASign + " @Test void wrong() { assert false; }");
        addTest("core/two", "", "UnitTest", leavesASign);
        checkout.write("cli/target/runtime.classpath", "none");
        checkout.write("cli/target/tallystick-cli-1.jar", "");
        checkout.writeScript("tools/setup/start-cache.sh", "name_cache() { :; }; use_cache() { :; }");
        checkout.writeScript(
                "tally", "until [ -e testing/simulator/ran -a -e core/two/ran ]; do sleep 1; done; touch cached");

        checkout.run("PATH=$PWD/bin:$PATH CHECK_JOBS=2 CHECK_SIMULATED_JOBS=1 ./check --full")
                .failedSaying("FAILED  SimulatedTest:wrong()", "4 passed, 1 failed");
    }

    @Test
    void theLogsOfAFailedTestsNodesAreShownAndOutliveTheNextRun() throws IOException {
        addTest("testing/acceptance", "", "NodeTest", """
                @Test void fails(@org.junit.jupiter.api.io.TempDir java.nio.file.Path folder) throws Exception {
                    java.nio.file.Files.writeString(folder.resolve("node.log"), "its last words");
                    assert false;
                }""");

        assertThat(check("--full").out()).contains("its last words", "are kept in .failed-checks/");
        check("").succeeded();

        assertThat(checkout.run("cat .failed-checks/*/*NodeTest/logs/*/node.log")
                        .out())
                .isEqualTo("its last words");
    }

    @Test
    void theModelIsPassedOverOnlyWithTheInputsOfItsLastPassAndTheCheckSaysSo() throws IOException {
        Files.delete(folder.resolve("testing/model/check"));
        ScratchCheckout.with(folder, "testing/model/check");
        checkout.write("testing/model/searches", "only 1 1 0 100 -O0 - reaches:\n");
        checkout.write("testing/model/search.pml", "");
        checkout.writeScript("bin/spin", "echo Spin Version 6");
        checkout.writeScript("bin/gcc", "[ $1 = -dumpfullversion ] || cp \"$(dirname \"$0\")/pan\" pan");
        checkout.writeScript("bin/pan", "echo '1 states, stored'; echo 'errors: 0'");
        check("--full").succeeded();
        checkout.writeScript("bin/pan", "echo 'errors: 1'");

        assertThat(check("--full").succeeded().out()).contains("The model's searches did not run");
        for (String change : List.of(
                "echo >>testing/model/search.pml",
                "echo >>testing/model/searches",
                "echo >>testing/model/check",
                "echo 'echo .1' >>bin/spin")) {
            checkout.run(("rm -rf copy; mkdir copy; cp -R bin testing copy; cd copy; %s; "
                                    + "PATH=$PWD/bin:$PATH testing/model/check --if-changed")
                            .formatted(change))
                    .failedSaying("The model check failed: only");
        }
        checkout.run("PATH=$PWD/bin:$PATH testing/model/check").failedSaying("The model check failed: only");
        check("--full").failedSaying("The model check failed: only");
    }

    @Test
    void aFailureOfTheAnalysisAloneFailsTheCheck() throws IOException {
        mavenFailsAt("lint");

        check("").failedSaying("1 passed, 0 failed", "FAILED  The build with static analysis");
    }

    @Test
    void onlyTheFullCheckRunsSlowTestsAndUntaggedAcceptanceTests() throws IOException {
        addTest("core/one", "@Tag(\"slow\")", "SlowTest", "@Test void holds() {}");
        addTest("testing/acceptance", "", "UntaggedTest", "@Test void holds() {}");
        addTest("testing/acceptance", "@Tag(\"quick\")", "QuickTest", "@Test void holds() {}");

        assertThat(check("").succeeded().err())
                .contains("GoodTest", "QuickTest")
                .doesNotContain("Slow", "Untagged");
        assertThat(check("--full").succeeded().out()).contains("4 passed, 0 failed", "All checks passed");
        assertThat(check("--full core/one/").succeeded().out()).contains("2 passed, 0 failed");
    }

    @Test
    void aLargeJobRunsOnlyInItsOwnPartAndFailsThat() throws IOException {
        String tests = "\n@Test\nvoid cheap() {}\n@Test\nvoid dear() { assert false; }";
        addTest("testing/acceptance", "@Tag(\"split\")", "SplitTest", tests);
        checkout.write("tools/large-tests.txt", "SplitTest#dear 200\n");
        String command = "PATH=$PWD/bin:$PATH CHECK_SIZE=%s ./check --full";

        assertThat(checkout.run(command.formatted("small")).succeeded().out()).contains("2 passed, 0 failed");
        checkout.run(command.formatted("large")).failedSaying("FAILED  SplitTest:dear()", "0 passed, 1 failed");
        checkout.run(command.formatted("medium")).failedSaying("small or large");
    }

    @Test
    void wrongArgumentsAreRefused() {
        check("--ful").failedSaying("no option --ful");
        check("core/one core/typo").failedSaying("no folder or file core/typo");
        check("tools").failedSaying("No test was selected");
    }

    private Result check(String arguments) {
        return checkout.run("PATH=$PWD/bin:$PATH CHECK_JOBS=2 ./check " + arguments);
    }

    private void mavenFailsAt(String pattern) throws IOException {
        checkout.writeScript("bin/mvn", """
                case "$*" in
                *--version*) echo Apache Maven 3.9.0 ;;
                *%s*) exit 1 ;;
                *package*) for target in */*/target; do cp classpath "$target/test.classpath"; done ;;
                esac""".formatted(pattern));
        checkout.write("classpath", CLASS_PATH);
    }

    private void addTest(String module, String tag, String name, String body) throws IOException {
        Path source = checkout.write(
                module + "/src/test/java/" + name + ".java",
                "import org.junit.jupiter.api.*;\n%s\nclass %s { %s }".formatted(tag, name, body));
        String classes = folder.resolve(module + "/target/test-classes").toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-cp", CLASS_PATH, "-d", classes, source.toString()))
                .isZero();
    }
}
