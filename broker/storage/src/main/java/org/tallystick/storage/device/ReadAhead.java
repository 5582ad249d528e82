package org.tallystick.storage.device;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;

/** Asks Linux to start reading parts of files, for which Java has no call of its own. Elsewhere it does nothing. */
final class ReadAhead {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_WILLNEED = 3;

    private ReadAhead() {}

    static void start(Path folder, List<Disk.Part> parts) {
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            for (int next = 0; next < parts.size(); ) {
                String file = parts.get(next).file();
                int descriptor = (int) C.OPEN.invokeExact(
                        arena.allocateFrom(folder.resolve(file).toString()), O_RDONLY);
                for (; next < parts.size() && parts.get(next).file().equals(file); next++) {
                    Disk.Part part = parts.get(next);
                    // A length of 0 would mean the whole file.
                    if (descriptor >= 0 && part.length() > 0) {
                        C.FADVISE.invokeExact(descriptor, part.position(), (long) part.length(), POSIX_FADV_WILLNEED);
                    }
                }
                if (descriptor >= 0) {
                    C.CLOSE.invokeExact(descriptor);
                }
            }
        } catch (LinkageError unlinked) {
            // Linking opens a library. If that fails once, as when descriptors have run out, it fails for good. Reads
            // need no hint.
        } catch (Throwable e) {
            throw new IllegalStateException("A call to the C library failed", e);
        }
    }

    /** Linked at the first use. */
    private static final class C {
        static final MethodHandle OPEN =
                link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle FADVISE =
                link("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.ofVoid(JAVA_INT));

        @SuppressWarnings("restricted")
        private static MethodHandle link(String name, FunctionDescriptor shape, Linker.Option... options) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), shape, options);
        }
    }
}
