package org.tallystick.cli.cache;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Puts libraries into the cache's folder, in the form in which they load fastest. */
final class LibraryCopies {
    /** Each is looked for on the library path first. Other platforms' are unpacked at every start. */
    private static final Pattern NATIVE =
            Pattern.compile("(?:.*/)?(lib(?:amazonCorrettoCryptoProvider|rocksdbjni-linux64|netty_\\w+_x86_64)\\.so)");

    /** The cache holds no class of a signed jar. A JDK may demand the signature of a provider of ciphers, and these serve as none. */
    private static final Pattern SIGNED = Pattern.compile("(bc\\w+-jdk|AmazonCorretto).*");

    /** Nor does it hold a class without stack maps, or any that extends one. */
    private static final Pattern BUILT_FOR_JAVA_5 = Pattern.compile("picocli-.*");

    private LibraryCopies() {}

    static void unpackNative(Path jar, Path folder) throws IOException {
        try (var zip = new ZipFile(jar.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                Matcher name = NATIVE.matcher(entry.getName());
                if (name.matches()) {
                    Files.copy(zip.getInputStream(entry), folder.resolve(name.group(1)));
                }
            }
        }
    }

    /** A copy whose classes the cache can hold. Empty if it can hold the jar's own. */
    static Optional<Path> cacheable(Path jar, Path folder) throws IOException {
        String name = jar.toFile().getName();
        boolean isSigned = SIGNED.matcher(name).matches();
        if (!isSigned && !BUILT_FOR_JAVA_5.matcher(name).matches()) {
            return Optional.empty();
        }
        Path copy = Files.write(folder.resolve(name), Files.readAllBytes(jar));
        try (var zip = FileSystems.newFileSystem(copy)) {
            if (isSigned) {
                dropSignatures(zip);
            } else {
                addStackMaps(zip);
            }
        }
        return Optional.of(copy);
    }

    private static void dropSignatures(FileSystem zip) throws IOException {
        try (var signatures = Files.newDirectoryStream(zip.getPath("META-INF"), "*.{SF,DSA,RSA,EC}")) {
            for (Path signature : signatures) {
                Files.delete(signature);
            }
        }
        // After its first paragraph, the manifest has only a digest of each class.
        Path manifest = zip.getPath("META-INF/MANIFEST.MF");
        Files.write(
                manifest,
                Files.readAllLines(manifest).stream()
                        .takeWhile(line -> !line.isEmpty())
                        .toList());
    }

    /** The JDK works them out when it writes the same code for a later version. */
    private static void addStackMaps(FileSystem zip) throws IOException {
        var java8 = ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0);
        ClassTransform rewrite = ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
                .andThen((type, part) -> type.with(part instanceof ClassFileVersion ? java8 : part));
        try (var files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.filter(any -> any.toString().endsWith(".class") && !any.startsWith("/META-INF"))
                    .toList()) {
                Files.write(file, ClassFile.of().transformClass(ClassFile.of().parse(file), rewrite));
            }
        }
    }
}
