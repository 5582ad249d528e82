package org.tallystick.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ClientProfile;
import org.tallystick.node.doctor.Doctor;
import org.tallystick.node.doctor.Finding;
import org.tallystick.node.doctor.Finding.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "doctor", description = "Check a node's keys, ports, clock, disk and limits. Exits 1 on a problem.")
final class DoctorCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "CONFIG",
            arity = "0..1",
            description = "The node's configuration. Run this on its machine, as its user. Default: node.json.")
    private Path config = Path.of("node.json");

    @Option(
            names = "--profile",
            paramLabel = "FILE",
            defaultValue = "${env:TALLY_PROFILE}",
            description = "Any app's, to check the other nodes' keys and clocks with. Default: TALLY_PROFILE.")
    private @Nullable Path profile;

    @Override
    public Integer call() {
        List<Finding> findings = Doctor.examine(
                config, profile == null || profile.toString().isEmpty() ? null : ClientProfile.read(profile));
        for (Finding finding : findings) {
            String verdict = finding.verdict().name();
            System.out.printf(
                    "%-8s %-11s %s%n",
                    finding.advice().isEmpty() ? verdict.toLowerCase(Locale.ROOT) : verdict,
                    finding.subject(),
                    SafeText.printable(finding.text()));
            if (!finding.advice().isEmpty()) {
                System.out.printf("%20s %s%n", "to do:", finding.advice());
            }
        }
        long problems = count(findings, Verdict.PROBLEM);
        System.err.println(SafeText.count(problems, "problem") + ", "
                + SafeText.count(count(findings, Verdict.WARNING), "warning") + ". Nothing was changed.");
        return problems == 0 ? 0 : 1;
    }

    private static long count(List<Finding> findings, Verdict verdict) {
        return findings.stream().filter(finding -> finding.verdict() == verdict).count();
    }
}
