import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * For tools/planted-bugs. Takes a class path and folders, and compiles each folder's sources by themselves into its "classes". A
 * folder that compiles gets a file named "compiled". One warm compiler is many times quicker than a javac for each.
 */
class CompileEach {
    public static void main(String[] args) throws Exception {
        var compiler = ToolProvider.getSystemJavaCompiler();
        var files = compiler.getStandardFileManager(null, null, null);
        for (String name : List.of(args).subList(1, args.length)) {
            var options = List.of("-nowarn", "-proc:none", "-cp", args[0], "-d", name + "/classes");
            try (var folder = Files.list(Path.of(name))) {
                var sources = files.getJavaFileObjectsFromPaths(folder.toList());
                if (compiler.getTask(null, files, null, options, null, sources).call()) {
                    Files.createFile(Path.of(name, "compiled"));
                }
            }
        }
    }
}
