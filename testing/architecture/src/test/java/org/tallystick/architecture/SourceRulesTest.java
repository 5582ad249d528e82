package org.tallystick.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rules for the shape of the whole repository. They are checked on the sources, so this is the first test of every
 * build.
 */
class SourceRulesTest {
    private static Sources repository;

    @BeforeAll
    static void readTheRepository() throws IOException {
        repository = Sources.under(Path.of("../.."));
        assertThat(repository.packages()).contains("org.tallystick.ledger.proof", "org.tallystick.cli");
    }

    @Test
    void noPackagesDependOnEachOtherInACycle() {
        assertThat(repository.cycles())
                .as("cycles between packages, each with one reference for every step")
                .isEmpty();
    }

    @Test
    void noTwoTopLevelClassesShareAName() {
        assertThat(repository.namesakes())
                .as("top-level classes that share a name, tests and test rigs included")
                .isEmpty();
    }

    @Test
    void aCycleIsFoundThroughImportsStaticImportsAndQualifiedNames(@TempDir Path root) throws IOException {
        write(root, "one/src/main/java/a/A.java", "package a; import b.B; class A { B b; }");
        write(root, "one/src/main/java/b/B.java", "package b; import static b.c.C.MAX; class B {}");
        write(root, "two/src/main/java/b/c/C.java", "package b.c; class C { int max = a.A.CONSTANT; }");
        write(root, "two/src/main/java/d/D.java", "package d; import a.A; class D {}");

        assertThat(Sources.under(root).cycles())
                .containsExactly("a (A.java uses b.B) -> b (B.java uses b.c.C) -> b.c (C.java uses a.A) -> a");
    }

    @Test
    void testsCommentsAndStringsMakeNoCycle(@TempDir Path root) throws IOException {
        write(root, "src/main/java/a/A.java", "package a; import b.B; class A {}");
        write(root, "src/main/java/b/B.java", "package b; /** See {@link a.A}. */ class B { String s = \"a.A\"; }");
        write(root, "src/test/java/b/BTest.java", "package b; import a.A; class BTest {}");

        assertThat(Sources.under(root).cycles()).isEmpty();
    }

    @Test
    void namesakesAreFoundAcrossModulesAndTestsButNotAmongNestedClasses(@TempDir Path root) throws IOException {
        write(root, "one/src/main/java/a/A.java", "package a; class A { class B {} }");
        write(root, "two/src/test/java/b/B.java", "package b; class B {} record A() {}");
        write(root, "two/target/src/main/java/b/B.java", "package b; class B {}");

        assertThat(Sources.under(root).namesakes()).containsExactly(List.of("a.A", "b.A"));
    }

    private static void write(Path root, String file, String text) throws IOException {
        Files.createDirectories(root.resolve(file).getParent());
        Files.writeString(root.resolve(file), text);
    }
}
