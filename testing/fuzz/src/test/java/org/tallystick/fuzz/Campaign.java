package org.tallystick.fuzz;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.tallystick.fuzz.subject.Subject;

/** One Jazzer process. Its folder keeps the corpus from run to run, the log, and any input that failed. */
record Campaign(List<FuzzTarget> targets, Path folder) {
    /** @param summary libFuzzer's last count of runs and coverage, or else the end of the log */
    record Outcome(boolean isClean, String summary) {}

    /** Arguments: a folder, seconds for each target, how many at once, and the targets (all, if none is named). */
    public static void main(String[] args) throws Exception {
        List<FuzzTarget> targets = args.length == 3
                ? List.of(FuzzTarget.values())
                : Arrays.stream(args).skip(3).map(FuzzTarget::labelled).toList();
        List<Callable<Boolean>> runs = targets.stream()
                .<Callable<Boolean>>map(fuzzTarget -> () -> {
                    Path folder = Path.of(args[0], fuzzTarget.label());
                    int seconds = Integer.parseInt(args[1]);
                    // Off by default, because edits are then not guided by coverage. Turn it on for a short run of the
                    // lying targets: they make 21 to 47 runs a second in place of about 1. See journal/fuzzing.md.
                    Outcome outcome = System.getenv("FUZZ_BLIND") != null
                                    && fuzzTarget.label().startsWith("lying")
                            ? UnguidedRun.run(fuzzTarget, folder, seconds)
                            : new Campaign(List.of(fuzzTarget), folder).run(seconds, List.of());
                    System.out.printf("%-16s %s%n", fuzzTarget.label(), outcome.summary());
                    return outcome.isClean();
                })
                .toList();
        boolean isClean = true;
        try (ExecutorService threads = Executors.newFixedThreadPool(Integer.parseInt(args[2]))) {
            for (Future<Boolean> run : threads.invokeAll(runs)) {
                isClean &= run.get();
            }
        }
        System.exit(isClean ? 0 : 1);
    }

    Outcome run(int seconds, List<String> options) throws Exception {
        // Every story has the same keys, so inputs kept from another hold real signatures on things that this one never
        // signed.
        String corpusName = "corpus-" + Long.toHexString(Recording.HONEST.fingerprint ^ Recording.TRIMMED.fingerprint);
        Path corpus = Files.createDirectories(folder.resolve(corpusName));
        for (int choice = 0; choice < targets.size(); choice++) {
            List<byte[]> seeds = targets.get(choice).subject().seeds();
            for (int i = 0; i < seeds.size(); i++) {
                Files.write(
                        corpus.resolve("seed-" + choice + "-" + i),
                        targets.size() == 1 ? seeds.get(i) : Subject.choosing(choice, seeds.get(i)));
            }
        }
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m", // Small, so that allocating on the word of a length field is a find.
                "-XX:+UseSerialGC",
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:+EnableDynamicAgentLoading",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                "com.code_intelligence.jazzer.Jazzer",
                "--target_class=" + JazzerEntry.class.getName(),
                "--target_args=" + targets.stream().map(FuzzTarget::label).collect(Collectors.joining(" ")),
                "--instrumentation_includes=org.tallystick.**",
                "--instrumentation_excludes=org.tallystick.simulator.**:org.tallystick.fuzz.**",
                "--custom_hook_includes=org.tallystick.**",
                "-max_total_time=" + seconds,
                "-timeout=120",
                "-rss_limit_mb=3000"));
        command.addAll(options);
        command.add(corpusName);
        Path log = folder.resolve("log");
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            return outcome(process.waitFor(), log);
        } finally {
            process.destroyForcibly();
        }
    }

    private static Outcome outcome(int exitCode, Path log) throws IOException {
        List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
        Optional<String> done =
                lines.stream().filter(line -> line.contains("DONE")).findFirst();
        if (exitCode == 0 && done.isPresent()) {
            return new Outcome(true, done.get().replaceAll("\\s+", " "));
        }
        List<String> end = lines.subList(Math.max(0, lines.size() - 60), lines.size());
        return new Outcome(
                false, "FAILED. The log and the input are in " + log.getParent() + "\n" + String.join("\n", end));
    }
}
