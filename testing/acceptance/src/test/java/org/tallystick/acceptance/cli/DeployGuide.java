package org.tallystick.acceptance.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;

/** The blocks of commands in a guide that say where they run. */
final class DeployGuide {
    private static final Pattern BLOCK = Pattern.compile(
            "```sh\n# On (each|one|enough|the new) (\\w+?)s?(, until it is stopped)?\n(.*?)```", Pattern.DOTALL);
    private static final Pattern SEND =
            Pattern.compile("^# Send (\\S+) to (each|one|your|the new) (\\w+)$", Pattern.MULTILINE);

    /** @param whose "each" member's machine, that of the "one" who volunteers, those of "enough" others for a quorum, "the new" member's, or "your" own */
    record Place(String whose, String machine) {}

    record Parcel(String file, Place to) {}

    record Block(Place place, boolean keepsRunning, String commands) {
        List<Parcel> parcels() {
            return SEND.matcher(commands)
                    .results()
                    .map(line -> new Parcel(line.group(1), new Place(line.group(2), line.group(3))))
                    .toList();
        }
    }

    private DeployGuide() {}

    static List<Block> blocks(String page) throws IOException {
        return BLOCK.matcher(Files.readString(TallyProcess.ROOT.resolve("docs/guides/" + page)))
                .results()
                .map(block ->
                        new Block(new Place(block.group(1), block.group(2)), block.group(3) != null, block.group(4)))
                .toList();
    }
}
