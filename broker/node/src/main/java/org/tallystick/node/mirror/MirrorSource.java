package org.tallystick.node.mirror;

import java.io.IOException;
import java.util.List;
import org.tallystick.ledger.wire.ToNode;

/** Where a mirror takes history from. It need check nothing. Thread-safe. */
public interface MirrorSource extends AutoCloseable {
    /**
     * The frames that answer the request, but for the one that ends it. Only the first may begin below the height that comes next.
     *
     * @param governanceHeight that by which the reader has been judged. No batch that names a later one is shown
     */
    List<byte[]> answer(ToNode.Fetch fetch, int group, long governanceHeight) throws IOException;

    @Override
    default void close() {}
}
