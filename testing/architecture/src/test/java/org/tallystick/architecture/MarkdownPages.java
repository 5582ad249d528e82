package org.tallystick.architecture;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlInline;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** The Markdown files under a folder, with the anchors that each offers and the relative links that it makes. */
final class MarkdownPages {
    private static final Parser PARSER =
            Parser.builder().extensions(List.of(TablesExtension.create())).build();
    private static final Pattern NAMED_ANCHOR = Pattern.compile("<a id=\"(.+)\">");

    private final Path root;
    private final Map<Path, Page> pages = new TreeMap<>();

    private MarkdownPages(Path root) {
        this.root = root;
    }

    /** It does not enter build output, which other modules write while this runs. */
    static MarkdownPages under(Path folder) throws IOException {
        var found = new MarkdownPages(folder.toRealPath());
        Files.walkFileTree(found.root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path entered, BasicFileAttributes attributes) {
                boolean isOutput = !entered.equals(found.root)
                        && entered.getFileName().toString().matches("target|node_modules|\\..*");
                return isOutput ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                if (file.toString().endsWith(".md")) {
                    var page = new Page();
                    PARSER.parse(Files.readString(file)).accept(page);
                    found.pages.put(file, page);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return found;
    }

    /** Each link to a file that is missing, or to a heading that its page lacks, as "page: link". */
    List<String> brokenLinks() {
        var broken = new ArrayList<String>();
        pages.forEach((file, page) -> page.links.stream()
                .filter(link -> !resolves(file, link))
                .forEach(link -> broken.add(root.relativize(file) + ": " + link)));
        return broken;
    }

    /** The pages in the index's folder, or below it, to which the index has no link. A folder may have its own index. */
    List<String> missingFrom(String index) {
        Path file = root.resolve(index);
        Set<Path> linked = pages.getOrDefault(file, new Page()).links.stream()
                .map(link -> target(file, link))
                .collect(Collectors.toSet());
        return pages.keySet().stream()
                .filter(page -> page.startsWith(file.getParent()) && !page.equals(file) && !linked.contains(page))
                .filter(page -> Objects.equals(page.getParent(), file.getParent())
                        || !linked.contains(page.resolveSibling(file.getFileName())))
                .map(page -> root.relativize(page).toString())
                .toList();
    }

    private boolean resolves(Path from, String link) {
        Path target = target(from, link);
        int hash = link.indexOf('#');
        if (hash < 0) {
            return Files.exists(target);
        }
        Page page = pages.get(target);
        return page != null && page.anchors.contains(link.substring(hash + 1));
    }

    private static Path target(Path from, String link) {
        String path = link.replaceFirst("#.*", "");
        return path.isEmpty() ? from : from.resolveSibling(path).normalize();
    }

    private static final class Page extends AbstractVisitor {
        final Set<String> anchors = new HashSet<>();
        final List<String> links = new ArrayList<>();
        private final StringBuilder words = new StringBuilder();

        /** Names the anchor as GitHub does, which numbers the headings that repeat an earlier one. */
        @Override
        public void visit(Heading heading) {
            words.setLength(0);
            visitChildren(heading);
            String name = words.toString()
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\p{L}\\p{N} _-]", "")
                    .replace(' ', '-');
            String anchor = name;
            for (int repeat = 1; !anchors.add(anchor); repeat++) {
                anchor = name + "-" + repeat;
            }
        }

        @Override
        public void visit(HtmlInline tag) {
            NAMED_ANCHOR.matcher(tag.getLiteral()).results().forEach(anchor -> anchors.add(anchor.group(1)));
        }

        @Override
        public void visit(Text text) {
            words.append(text.getLiteral());
        }

        @Override
        public void visit(Code code) {
            words.append(code.getLiteral());
        }

        @Override
        public void visit(Link link) {
            addIfRelative(link.getDestination());
            visitChildren(link);
        }

        @Override
        public void visit(Image image) {
            addIfRelative(image.getDestination());
        }

        private void addIfRelative(String destination) {
            if (!destination.matches("[a-z]+:.*")) {
                links.add(destination);
            }
        }
    }
}
