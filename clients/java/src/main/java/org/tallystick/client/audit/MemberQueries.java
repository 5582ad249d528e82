package org.tallystick.client.audit;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Puts a question to one member. Nothing in the answer has been checked. Thread-safe. */
public interface MemberQueries {
    /** Fails with a {@link ClientException} if no answer comes, and then says why. */
    CompletableFuture<ToClient> ask(int group, int member, LongFunction<ToNode> question);
}
