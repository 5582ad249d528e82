package org.tallystick.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.config.ConfigException;
import org.tallystick.config.JsonSection;
import org.tallystick.config.RosterFile;
import org.tallystick.ledger.roster.Address;
import org.tallystick.storage.journal.FolderStamp;

/**
 * Where a node's configuration puts one group's keys, data and ports. With one key file, each setting is the thing itself. Otherwise
 * the paths are folders that hold a part for each group, and the ports are those of group 0.
 *
 * @param next the key file to go on with, if there is one
 */
public record GroupFiles(Path keys, @Nullable Path next, Path data, int portOffset) {
    private static final int MAX_PORT = 65_535;

    public static Path keyFile(Path folder, int group) {
        return folder.resolve("group-" + group + ".key");
    }

    /** The groups that a configuration lists, of those up to {@code max}. */
    static List<Integer> listedIn(JsonSection in, int max) {
        boolean hasOne = in.has("group");
        if (!hasFolders(in)) {
            return List.of(in.integer("group", 0, max, 0));
        }
        if (hasOne) {
            throw in.wrong(
                    "group", "cannot stand beside \"groups\", or a folder of keys. List the group in \"groups\"");
        }
        return in.has("groups")
                ? in.distinctIntegers("groups", 0, max)
                : IntStream.range(
                                0,
                                RosterFile.readDraft(in.path("roster"))
                                        .roster()
                                        .groups()
                                        .size())
                        .boxed()
                        .toList();
    }

    /** A folder of keys with no list stands for all the founding groups. */
    static boolean hasFolders(JsonSection in) {
        return in.has("groups") || (in.has("keys") && Files.isDirectory(in.path("keys")));
    }

    /**
     * For a newcomer, which makes keys for the added groups too. With no list it would take its seat in those, and never vote there.
     *
     * @throws ConfigException if it has such a key
     */
    static void requireNoKeyLeftOut(JsonSection in) {
        if (in.has("groups") || !hasFolders(in)) {
            return;
        }
        int founding = listedIn(in, Integer.MAX_VALUE).size();
        List<Integer> added = IntStream.iterate(
                        founding, group -> Files.exists(keyFile(in.path("keys"), group)), group -> group + 1)
                .boxed()
                .toList();
        if (!added.isEmpty()) {
            throw in.wrong(
                    "keys",
                    "has keys for the added groups " + added + ", which this node would not run. List all its groups in"
                            + " \"groups\", and set \"charters\" to a copy of a member's folder of charters");
        }
    }

    static GroupFiles of(JsonSection in, int group) {
        Path keys = in.path("keys");
        Path data = in.path("data");
        Path next = in.has("nextKeys") ? in.path("nextKeys") : null;
        if (!hasFolders(in)) {
            return new GroupFiles(keys, next, data, 0);
        }
        if (Files.isRegularFile(keys) || (next != null && Files.isRegularFile(next))) {
            throw in.wrong(
                    Files.isRegularFile(keys) ? "keys" : "nextKeys",
                    "names a file. Beside \"groups\" it names a folder, with group-N.key for each group N");
        }
        if (Files.exists(data.resolve(FolderStamp.FILE))) {
            throw in.wrong(
                    "data",
                    "names the data of a single group. Beside \"groups\" it names a folder with group-N for each group N."
                            + " No data was changed. Stop the node, and move what " + data
                            + " holds into its group's folder there");
        }
        // A change of the roster may give only some groups new keys.
        return new GroupFiles(
                keyFile(keys, group),
                next != null && Files.exists(keyFile(next, group)) ? keyFile(next, group) : null,
                data.resolve("group-" + group),
                group);
    }

    /** The address in that setting, or else the roster's. */
    Address listen(JsonSection in, String setting, Address listed) {
        if (!in.has(setting)) {
            return listed;
        }
        Address first = in.address(setting);
        if (first.port() + portOffset > MAX_PORT) {
            throw in.wrong(setting, "leaves no port for group " + portOffset + ". Choose a lower one");
        }
        return new Address(first.host(), first.port() + portOffset);
    }
}
