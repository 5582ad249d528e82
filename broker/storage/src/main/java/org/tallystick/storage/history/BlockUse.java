package org.tallystick.storage.history;

import java.io.IOException;
import org.tallystick.storage.archive.Block;

/** Something to do with a block. If it fails, it may be tried on another copy. */
public interface BlockUse<T> {
    T apply(Block block) throws IOException;
}
