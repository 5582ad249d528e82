package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/** The starts of many partitions' views. */
public record NewViews(List<NewView> views) implements PeerMessage {
    public static final int MAX_VIEWS = 256;

    static final int TYPE = 5;

    public NewViews {
        requireAtMost(MAX_VIEWS, views);
    }

    static NewViews readBody(ByteReader in) {
        return new NewViews(in.list(MAX_VIEWS, NewView::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).list(views);
    }
}
