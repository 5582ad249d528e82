package org.tallystick.gateway.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * What became of records that were sent together. P1: they count as logged only if every one of them is proven to be.
 *
 * @param logged how many, from the first on, are proven to be logged
 * @param receipts of those, except for any that have since been trimmed
 * @param error of the record after those, or null if there is none
 */
public record BatchOutcome(
        int logged, List<Receipt> receipts, @Nullable Throwable error) {
    /** Never fails. */
    public static CompletableFuture<BatchOutcome> of(List<CompletableFuture<Receipt>> each) {
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> {
                    var receipts = new ArrayList<Receipt>(each.size());
                    for (int index = 0; index < each.size(); index++) {
                        CompletableFuture<Receipt> one = each.get(index);
                        if (!one.isCompletedExceptionally()) {
                            receipts.add(one.resultNow());
                        } else if (!KafkaErrors.is(Failure.RECEIPT_EXPIRED, one.exceptionNow())) {
                            Throwable error = one.exceptionNow();
                            return new BatchOutcome(
                                    index, receipts, index == 0 ? error : MissingKeys.behindLoggedRecords(error));
                        }
                    }
                    return new BatchOutcome(each.size(), receipts, null);
                });
    }

    public List<Receipt> receiptsOrThrow() {
        if (error != null) {
            throw new CompletionException(error);
        }
        return receipts;
    }
}
