package org.tallystick.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader who follows the documents never comes to a dead end, and can find every page from an index. */
class DocumentsTest {
    private static MarkdownPages repository;

    @BeforeAll
    static void readTheRepository() throws IOException {
        repository = MarkdownPages.under(Path.of("../.."));
    }

    @Test
    void everyRelativeLinkAndAnchorResolves() {
        assertThat(repository.brokenLinks()).as("links that lead nowhere").isEmpty();
    }

    @Test
    void everyJournalPageIsInTheJournalsIndex() {
        assertThat(repository.missingFrom("journal/README.md"))
                .as("pages that need a line in journal/README.md")
                .isEmpty();
        assertThat(repository.missingFrom("journal/checks/README.md"))
                .as("pages that need a line in journal/checks/README.md")
                .isEmpty();
        assertThat(repository.missingFrom("journal/bugs/README.md"))
                .as("pages that need a line in journal/bugs/README.md")
                .isEmpty();
    }

    @Test
    void everyDocumentIsInTheIndexOfDocuments() {
        assertThat(repository.missingFrom("docs/README.md"))
                .as("pages that need a line in docs/README.md")
                .isEmpty();
    }

    @Test
    void everyClassAndMethodThatTheArchitecturePageNamesExists() throws IOException {
        var sources = Sources.under(Path.of("../.."));
        List<String> named = Pattern.compile("`([A-Z][a-z]\\w*(\\.\\w+)?)`")
                .matcher(Files.readString(Path.of("../../docs/architecture.md")))
                .results()
                .map(name -> name.group(1))
                .toList();

        assertThat(named).contains("Ordering", "EnvelopeSigner.syncAndSign");
        assertThat(sources.declares("EnvelopeSigner.signWithoutASync")).isFalse();
        assertThat(named.stream().filter(name -> !sources.declares(name)))
                .as("names in docs/architecture.md that the code does not have")
                .isEmpty();
    }

    @Test
    void theKnownIssuesAreTheBugsWhoseTestsAreExpectedToFail() throws IOException {
        List<String> listed = Pattern.compile("(?m)^## .+ \\(([A-Z]+-[A-Z0-9-]+)\\)$")
                .matcher(Files.readString(Path.of("../../docs/known-issues.md")))
                .results()
                .map(row -> row.group(1))
                .toList();

        assertThat(listed).containsExactlyInAnyOrderElementsOf(Sources.knownBugsUnder(Path.of("../..")));
    }

    @Test
    void theReadmeIsShort() throws IOException {
        assertThat(Files.size(Path.of("../../README.md"))).isLessThanOrEqualTo(8_000);
    }

    @Test
    void theGuideGivesTheDataFoldersVersion() throws IOException {
        String stamp = Files.readString(
                Path.of("../../broker/storage/src/main/java/org/tallystick/storage/journal/FolderStamp.java"));
        String version = stamp.replaceFirst("(?s).* VERSION = (\\d+);.*", "$1");

        assertThat(Files.readString(Path.of("../../docs/guides/deploy.md")))
                .contains("| The data folder | " + version + " |");
    }

    @Test
    void missingFilesHeadingsAndIndexLinesAreFound(@TempDir Path root) throws IOException {
        Files.createDirectory(root.resolve("notes"));
        Files.writeString(root.resolve("notes/listed.md"), "# 1. The `log`, again\n## Why\n## Why\n```\n# Code\n```\n");
        Files.writeString(root.resolve("notes/unlisted.md"), "[up](../notes) [web](https://example.org/#top)\n");
        Files.writeString(root.resolve("notes/README.md"), """
                # Index
                [a](listed.md#1-the-log-again) [b](listed.md#why-1) [c](#index) `[not a link](nowhere.md)`
                [d](listed.md#why-2) [e](listed.md#code) [f](#why) ![g](gone.svg)

                | Page |
                |---|
                | [h](gone.md) |
                """);

        var pages = MarkdownPages.under(root);

        assertThat(pages.brokenLinks())
                .containsExactly(
                        "notes/README.md: listed.md#why-2",
                        "notes/README.md: listed.md#code",
                        "notes/README.md: #why",
                        "notes/README.md: gone.svg",
                        "notes/README.md: gone.md");
        assertThat(pages.missingFrom("notes/README.md")).containsExactly("notes/unlisted.md");
    }
}
