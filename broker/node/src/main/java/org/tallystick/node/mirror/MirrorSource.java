package org.tallystick.node.mirror;

import java.io.IOException;
import java.util.List;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.wire.ToNode;

/** Where a mirror takes history from. It need check nothing. Thread-safe. */
public interface MirrorSource extends AutoCloseable {
    /**
     * The frames that answer the request, but for the one that ends it. Only the first may begin elsewhere than at the height that comes next.
     *
     * @param governanceHeight that by which the reader has been judged. No batch that names a later one is shown
     * @param retention the topic's, which binds a member's store and no copy
     */
    List<byte[]> answer(ToNode.Fetch fetch, int group, long governanceHeight, Retention retention) throws IOException;

    @Override
    default void close() {}
}
