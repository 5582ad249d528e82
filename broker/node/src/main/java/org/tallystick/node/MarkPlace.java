package org.tallystick.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.tallystick.config.ConfigException;

/**
 * Keeps the {@link RollbackMark} out of memory and out of a container's own layer. There it would be lost while the data is kept, so a
 * restart of all members would halt the group. A data folder that lies in such a place itself is not meant to last, and takes any mark.
 *
 * @param fileSystemOf gives the type of the file system that holds a folder
 */
record MarkPlace(Function<Path, String> fileSystemOf) {
    static final MarkPlace ON_THIS_MACHINE = new MarkPlace(MarkPlace::mountedTypeOf);

    private static final Set<String> PASSING = Set.of("tmpfs", "ramfs", "overlay", "fuse.fuse-overlayfs", "aufs");

    /**
     * The folder that holds the data folder. If a volume is mounted right at that, and all around it passes, it is the configuration's.
     * But no mark is left behind, since its node would then count as restored. That node is refused until its mark has been moved.
     */
    Path byDefault(Path data, Path configFolder) {
        Path beside = data.resolve("..").normalize();
        return isOutlasted(beside, data)
                        && !isOutlasted(configFolder, data)
                        && !configFolder.startsWith(data)
                        && marksIn(configFolder).containsAll(marksIn(beside))
                ? configFolder
                : beside;
    }

    private static List<String> marksIn(Path folder) {
        String[] names = folder.toFile().list((_, name) -> name.endsWith(RollbackMark.SUFFIX));
        return names == null ? List.of() : List.of(names);
    }

    /** @throws ConfigException if the data would outlast a mark in that folder */
    void requireLasting(Path markFolder, Path data) {
        if (isOutlasted(markFolder, data)) {
            throw new ConfigException("This node's mark would lie in " + markFolder
                    + ", which is in memory or in a container's own layer ("
                    + fileSystemOf.apply(markFolder)
                    + "). Once that is gone, the node would take its data folder for a restored one."
                    + " No data was changed. Set \"markFolder\" to a folder on a volume that lasts, outside the data folder,"
                    + " and move any *.count file there.");
        }
    }

    private boolean isOutlasted(Path folder, Path data) {
        return PASSING.contains(fileSystemOf.apply(folder)) && !PASSING.contains(fileSystemOf.apply(data));
    }

    /** A folder that is yet to be made will lie where its parent does. */
    private static String mountedTypeOf(Path folder) {
        Path nearest = folder.toAbsolutePath();
        while (!Files.exists(nearest) && nearest.getParent() != null) {
            nearest = nearest.getParent();
        }
        try {
            return Files.getFileStore(nearest).type();
        } catch (IOException notInTheMountTable) {
            return "unknown";
        }
    }
}
