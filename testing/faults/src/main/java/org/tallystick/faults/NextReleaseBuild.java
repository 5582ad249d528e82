package org.tallystick.faults;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.tallystick.ledger.log.FormatLevel;

/**
 * A second build, which also knows a made-up next format level. It is this one's sources with a few edits, compiled and put first on the
 * class path. It differs in a signed format, on the wire and on disk, and so shows where a real release must switch by level.
 */
public final class NextReleaseBuild {
    /** What a node logs when a peer has used the new wire format. */
    public static final int LEVEL = FormatLevel.LATEST + 1;

    public static final String GREETED = "Greeted at the next level by member ";

    /** Replaces the one place where that class has {@code text}. */
    private record Edit(String className, String text, String result) {
        static Edit after(String className, String text, String addition) {
            return new Edit(className, text, text + addition);
        }
    }

    private static final List<Edit> EDITS = List.of(
            new Edit("FormatLevel", "int LATEST = FIFTH;", "int LATEST = " + LEVEL + ";"),
            new Edit("VersionGauges", "VersionGauges.class.getPackage().getImplementationVersion()", "\"next\""),

            // Signed: by the batch's own level, its chain hash covers a further byte.
            Edit.after("BatchHeader", "public Digest hash() {", """
                    if (level == FormatLevel.LATEST) {
                        return Sha256.hash(Sha256.Domain.BATCH_HEADER, out -> out.put(this).u8(4));
                    }"""),

            // On the wire: by the connection's level, a peer first sends a frame that this release would reject.
            Edit.after("OutboundLink", "public void onOpen(Connection opened) {", """
                    if (opened.level() == org.tallystick.ledger.log.FormatLevel.LATEST) {
                        opened.send(org.tallystick.transport.WireFrame.of(out -> out.u8(200)));
                    }"""),
            Edit.after("InboundPeers", "int frameBytes = payload.remaining();", """
                    if (from.level() == org.tallystick.ledger.log.FormatLevel.LATEST && frameBytes == 1 && payload.get(payload.position()) == (byte) 200) {
                        LOG.info("%s{}.", member);
                        return;
                    }""".formatted(GREETED)),

            // On disk: a batch of the next level has a further byte.
            Edit.after("PackedBatch", "VarLongs.write(out, header.levelAndEpoch());", """
                    if (header.level() == org.tallystick.ledger.log.FormatLevel.LATEST) {
                        out.u8(4);
                    }"""),
            Edit.after("PackedBatch", "int levelAndEpoch = VarLongs.readUpTo(in, Integer.MAX_VALUE);", """
                    MalformedException.require(BatchHeader.levelIn(levelAndEpoch) < org.tallystick.ledger.log.FormatLevel.LATEST || in.u8() == 4, "a byte is missing");"""),
            new Edit("FolderStamp", "int VERSION = 15;", "int VERSION = 16;"));

    private NextReleaseBuild() {}

    /** Takes the checkout and a folder. All that ships must be on the class path. */
    public static void main(String[] args) throws IOException {
        System.out.println(compile(Path.of(args[0]), Path.of(args[1])));
    }

    /** Returns the folder of the classes that differ. */
    public static Path compile(Path checkout, Path folder) throws IOException {
        Path classes = Files.createDirectories(folder.resolve("classes"));
        String present = System.getProperty("java.class.path");
        var arguments = new ArrayList<>(List.of("-proc:none", "-nowarn", "-cp", present, "-d", classes.toString()));
        var unused = new ArrayList<>(EDITS);
        for (Path file : shippedSources(checkout)) {
            String source = Files.readString(file);
            // The compiler has copied that constant into each class that names it.
            boolean differs = source.contains("FormatLevel.LATEST");
            for (Edit edit : EDITS) {
                if (file.endsWith(edit.className + ".java")) {
                    int at = source.indexOf(edit.text);
                    require(
                            at >= 0 && at == source.lastIndexOf(edit.text),
                            file + " must hold this once: " + edit.text);
                    source = source.replace(edit.text, edit.result);
                    differs |= unused.remove(edit);
                }
            }
            if (differs) {
                arguments.add(Files.writeString(folder.resolve(file.getFileName()), source)
                        .toString());
            }
        }
        require(unused.isEmpty(), "these edits are of classes that are gone: " + unused);
        var complaints = new ByteArrayOutputStream();
        int result = ToolProvider.getSystemJavaCompiler()
                .run(null, complaints, complaints, arguments.toArray(String[]::new));
        require(result == 0, complaints.toString(Charset.defaultCharset()));
        return classes;
    }

    private static void require(boolean isSo, String otherwise) {
        if (!isSo) {
            throw new IllegalStateException("The next release was not built: " + otherwise);
        }
    }

    private static List<Path> shippedSources(Path checkout) throws IOException {
        var sources = new ArrayList<Path>();
        for (String top : List.of("core", "broker", "clients/java", "cli")) {
            try (Stream<Path> files = Files.walk(checkout.resolve(top))) {
                files.filter(file -> file.toString().matches(".*/src/main/java/.*\\.java"))
                        .forEach(sources::add);
            }
        }
        return sources;
    }
}
