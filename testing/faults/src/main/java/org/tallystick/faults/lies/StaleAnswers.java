package org.tallystick.faults.lies;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.wire.PartitionHeight;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Answers one reader as if nothing had been committed since the lie began. */
final class StaleAnswers extends LieFamily {
    /** Every delivery passes through this, lies or not. */
    private final Long2LongHashMap heightsShown = new Long2LongHashMap(-1);

    private final Map<Integer, CertifiedHeader> proofsShown = new HashMap<>();

    StaleAnswers(Liar liar) {
        super(liar);
    }

    @Override
    public List<ToNode> heed(ToNode request) {
        if (request instanceof ToNode.Subscribe subscribe) {
            subscribe.after().forEach(this::remember);
        }
        return List.of(request);
    }

    @Override
    public List<ToClient> tell(ToClient truth) {
        if (!liar.always(Lie.NEWS_WITHHELD)) {
            remember(truth);
            return List.of(truth);
        }
        ToClient told = withoutNews(truth);
        if (!truth.equals(told)) {
            liar.told(Lie.NEWS_WITHHELD);
        }
        return told == null ? List.of() : List.of(told);
    }

    /** What the reader is sent in place of the truth; null for nothing. */
    private @Nullable ToClient withoutNews(ToClient truth) {
        return switch (truth) {
            case ToClient.Deliver _ -> null;
            case ToClient.Fetched(long id, int partition, var _) -> new ToClient.Fetched(id, partition, null);
            case ToClient.Heads(long id, var heights) ->
                new ToClient.Heads(id, heights.stream().map(this::asShownBefore).toList());
            case ToClient.HeadProof head ->
                new ToClient.HeadProof(head.id(), head.partition(), proofsShown.get(head.partition()));
            case ToClient.Located(long id, int partition, long height)
            when height > shown(partition) -> new ToClient.Located(id, partition, 0);
            case ToClient.Latest latest -> new ToClient.Latest(latest.id(), latest.partition(), null);
            case ToClient.LatestCheckpoint latest ->
                new ToClient.LatestCheckpoint(latest.id(), latest.partition(), null, null);
            default -> truth;
        };
    }

    /** It never shows less than this reader has already been shown, which would give it away. */
    private PartitionHeight asShownBefore(PartitionHeight head) {
        return new PartitionHeight(head.partition(), shown(head.partition()));
    }

    /** Notes what the reader is shown while the member is honest. */
    private void remember(ToClient shown) {
        switch (shown) {
            case ToClient.Deliver(var range) ->
                remember(new PartitionHeight(range.partition(), range.last().height()));
            case ToClient.Heads heads -> heads.heights().forEach(this::remember);
            case ToClient.HeadProof head when head.proof() != null -> proofsShown.put(head.partition(), head.proof());
            default -> {}
        }
    }

    private void remember(PartitionHeight head) {
        heightsShown.put(head.partition(), Math.max(head.height(), shown(head.partition())));
    }

    private long shown(int partition) {
        return Math.max(0, heightsShown.get(partition));
    }
}
