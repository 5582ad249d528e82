package org.tallystick.architecture;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/**
 * The classes and packages that the Java sources under a folder declare, and which package names which. The sources are
 * parsed and not compiled, so no module has to be built first, and a constant counts although the compiler would copy
 * it.
 */
final class Sources {
    /** By package and then by a package that it uses, one such use in words. Tests are left out. */
    private final Map<String, Map<String, String>> uses = new TreeMap<>();

    private final Map<String, List<String>> classesBySimpleName = new TreeMap<>();

    /** The methods of top-level classes, as {@code Class.method}. */
    private final Set<String> methods = new HashSet<>();

    static Sources under(Path root) throws IOException {
        var sources = new Sources();
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        try (var files = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
            for (String kind : List.of("main", "test")) {
                var units = files.getJavaFileObjectsFromPaths(javaFiles(root.toRealPath(), kind));
                if (units.iterator().hasNext()) {
                    for (var unit : ((JavacTask) compiler.getTask(null, files, null, null, null, units)).parse()) {
                        sources.addClasses(unit);
                        if (kind.equals("main")) {
                            sources.addUses(unit);
                        }
                    }
                }
            }
        }
        return sources;
    }

    /** The IDs with which tests are marked as expected to fail, outside the module that tests the mark itself. */
    static Set<String> knownBugsUnder(Path root) throws IOException {
        var ids = new HashSet<String>();
        Pattern mark = Pattern.compile("(?m)^ *@KnownBug\\((?:value = )?\"([^\"]+)\"");
        for (Path file : javaFiles(root.toRealPath(), "test")) {
            if (!file.endsWith("ExpectedFailureTest.java")) {
                mark.matcher(Files.readString(file)).results().forEach(found -> ids.add(found.group(1)));
            }
        }
        return ids;
    }

    /** It does not enter build output, which other modules write while this runs. */
    private static List<Path> javaFiles(Path root, String kind) throws IOException {
        var found = new ArrayList<Path>();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) throws IOException {
                if (folder.endsWith(Path.of("src", kind, "java"))) {
                    try (var files = Files.walk(folder)) {
                        files.filter(file -> file.toString().endsWith(".java"))
                                .sorted()
                                .forEach(found::add);
                    }
                    return FileVisitResult.SKIP_SUBTREE;
                }
                boolean isOutput =
                        !folder.equals(root) && folder.getFileName().toString().matches("target|node_modules|\\..*");
                return isOutput ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }
        });
        return found;
    }

    private void addClasses(CompilationUnitTree unit) {
        for (var declaration : unit.getTypeDecls()) {
            if (declaration instanceof ClassTree type) {
                classesBySimpleName
                        .computeIfAbsent(type.getSimpleName().toString(), _ -> new ArrayList<>())
                        .add(unit.getPackageName() + "." + type.getSimpleName());
                for (var member : type.getMembers()) {
                    if (member instanceof MethodTree method) {
                        methods.add(type.getSimpleName() + "." + method.getName());
                    }
                }
            }
        }
    }

    /** @param name a top-level class's simple name, or {@code Class.method} */
    boolean declares(String name) {
        return classesBySimpleName.containsKey(name) || methods.contains(name);
    }

    /** An import and a qualified name are both a package, a dot, and a class or a star. */
    private void addUses(CompilationUnitTree unit) {
        String own = String.valueOf(unit.getPackageName());
        Path file = Path.of(unit.getSourceFile().getName()).getFileName();
        Map<String, String> used = uses.computeIfAbsent(own, _ -> new TreeMap<>());
        new TreeScanner<@Nullable Void, @Nullable Void>() {
            @Override
            public @Nullable Void visitMemberSelect(MemberSelectTree name, @Nullable Void unused) {
                if (!Character.isLowerCase(name.getIdentifier().charAt(0))) {
                    used.putIfAbsent(name.getExpression().toString(), file + " uses " + name);
                }
                return super.visitMemberSelect(name, null);
            }
        }.scan(unit, null);
        used.remove(own);
    }

    Set<String> packages() {
        return uses.keySet();
    }

    /** The full names of each set of top-level classes that share a simple name. */
    List<List<String>> namesakes() {
        return classesBySimpleName.values().stream()
                .filter(names -> names.size() > 1)
                .toList();
    }

    /** At least one cycle through every group of packages that depend on each other, in words. */
    List<String> cycles() {
        var cycles = new ArrayList<String>();
        var visited = new HashSet<String>();
        uses.keySet().forEach(start -> visit(start, new ArrayList<>(), visited, cycles));
        return cycles;
    }

    private void visit(String next, List<String> path, Set<String> visited, List<String> cycles) {
        int earlier = path.indexOf(next);
        path.add(next);
        if (earlier >= 0) {
            cycles.add(describe(path.subList(earlier, path.size())));
        } else if (visited.add(next)) {
            usesOf(next).keySet().forEach(used -> visit(used, path, visited, cycles));
        }
        path.removeLast();
    }

    private String describe(List<String> cycle) {
        var text = new StringBuilder();
        for (int i = 0; i < cycle.size() - 1; i++) {
            text.append(
                    "%s (%s) -> ".formatted(cycle.get(i), usesOf(cycle.get(i)).get(cycle.get(i + 1))));
        }
        return text + cycle.getLast();
    }

    private Map<String, String> usesOf(String name) {
        return uses.getOrDefault(name, Map.of());
    }
}
