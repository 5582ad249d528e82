package org.tallystick.acceptance.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.BufferedInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.Serializable;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.stream.Stream;
import org.tallystick.cli.Tally;

/**
 * The main class of a {@link WarmCommand}'s JVM. It reads requests from its input, and runs each command with standard descriptors
 * of its own. It writes one byte when it is ready, and then each exit code. A command that leaves anything running or open ends the
 * JVM instead, as it would end a user's.
 */
final class CommandLoop {
    record Request(String in, String out, String err, List<String> arguments) implements Serializable {}

    private static final int READ_ONLY = 0;
    private static final int WRITE_ONLY = 1;
    private static final MethodHandle OPEN = function("open", ADDRESS, JAVA_INT);
    private static final MethodHandle DUP2 = function("dup2", JAVA_INT, JAVA_INT);
    private static final MethodHandle CLOSE = function("close", JAVA_INT);

    /** Threads that a library starts once, and that do no work of a command's. */
    private static final String LIBRARY_THREADS =
            "Native reference cleanup thread|globalEventExecutor.*|ForkJoinPool.*";

    private CommandLoop() {}

    public static void main(String[] args) throws Throwable {
        var requests = new FileInputStream("/dev/stdin");
        var answers = new FileOutputStream("/dev/stdout");
        int exitCode = 0;
        do {
            answers.write(exitCode);
            var request = (Request) new ObjectInputStream(requests).readObject();
            redirect(0, request.in(), READ_ONLY);
            redirect(1, request.out(), WRITE_ONLY);
            redirect(2, request.err(), WRITE_ONLY);
            System.setIn(new BufferedInputStream(new FileInputStream(FileDescriptor.in)));
            exitCode = Tally.run(request.arguments().toArray(String[]::new));
            redirect(0, "/dev/null", READ_ONLY);
            redirect(1, "/dev/null", WRITE_ONLY);
            redirect(2, "/dev/null", WRITE_ONLY);
        } while (haveItsThreadsEnded() && areItsFilesClosed());
        System.exit(exitCode);
    }

    private static boolean haveItsThreadsEnded() throws InterruptedException {
        Thread self = Thread.currentThread();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            boolean isTheCommands = !thread.equals(self)
                    && self.getThreadGroup().equals(thread.getThreadGroup())
                    && !(thread instanceof ForkJoinWorkerThread)
                    && !thread.getName().matches(LIBRARY_THREADS);
            if (isTheCommands && !thread.join(Duration.ofMillis(20))) {
                return false;
            }
        }
        return true;
    }

    private static boolean areItsFilesClosed() throws IOException {
        Path folder = Path.of("").toRealPath();
        try (Stream<Path> descriptors = Files.list(WarmCommand.OPEN_FILES)) {
            return descriptors.noneMatch(descriptor -> isIn(folder, descriptor))
                    && Stream.of(FileDescriptor.in, FileDescriptor.out, FileDescriptor.err)
                            .allMatch(FileDescriptor::valid);
        }
    }

    private static boolean isIn(Path folder, Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).startsWith(folder);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }

    private static void redirect(int descriptor, String file, int mode) throws Throwable {
        try (var arena = Arena.ofConfined()) {
            int opened = (int) OPEN.invokeExact(arena.allocateFrom(file), mode);
            if (opened < 0 || (int) DUP2.invokeExact(opened, descriptor) < 0 || (int) CLOSE.invokeExact(opened) < 0) {
                throw new IOException("Cannot make " + file + " descriptor " + descriptor + ".");
            }
        }
    }

    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
