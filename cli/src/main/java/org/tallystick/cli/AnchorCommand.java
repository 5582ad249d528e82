package org.tallystick.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.tallystick.client.TallyClient;
import org.tallystick.ledger.governance.Catalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "anchor",
        description = {
            "Renew receipts, exports and evidence, so that they stay conclusive when the members change their keys.",
            "The first run logs one hash for all of them, for good. Later runs then need no message to be in the log, however late they come."
                    + " It renews only what is conclusive now or can be proved from the log, and exits 1 if it has refused any file."
        })
final class AnchorCommand implements Callable<Integer> {
    @Parameters(paramLabel = "PATH", arity = "1..*", description = "Each file is replaced. " + ProofFolders.HELP)
    private List<Path> paths = List.of();

    @Mixin
    private ProfileOptions profile = new ProfileOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (profile.read().credential().app().isGuest()) {
            throw new CommandException(
                    "Nothing was renewed, because that takes the governance log, which is closed to guests. Any full app of a member can anchor these files for you.");
        }
        var files = new LinkedHashMap<Path, Path>();
        for (Path given : paths) {
            for (Path file : ProofFolders.filesOf(given)) {
                files.putIfAbsent(file.toRealPath(), file);
            }
        }
        try (TallyClient client = profile.connect()) {

            // Nothing may be judged by keys that a quorum knows to be retired.
            GovernanceSource.failIfInDoubt(
                    client.governance().read(Catalog::head).join().possiblyStale());
            var archive = new ArchiveRenewal(client, profile.timeout());
            int renewed = archive.renew(List.copyOf(files.values()));
            System.out.println("Anchored " + SafeText.count(renewed, "file") + " in epoch " + archive.epoch() + ".");
            return renewed == files.size() ? 0 : 1;
        }
    }
}
