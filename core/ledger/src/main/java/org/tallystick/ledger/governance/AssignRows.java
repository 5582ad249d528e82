package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Names;

/**
 * Gives the member of the app that logs it room for further publisher IDs in each of a topic's partitions, out of its {@link RowStock}.
 *
 * @param rows how many the member then has on top of the topic's budget, so several apps that ask at once do not add up
 */
public record AssignRows(String topic, int rows) implements Encodable {
    static final int TYPE = 40;

    public AssignRows {
        Names.require(topic);
        MalformedException.require(
                rows >= 1 && rows <= Limits.MAX_ROWS_PER_MEMBER,
                "a member can assign 1 to " + Limits.MAX_ROWS_PER_MEMBER + " rows");
    }

    static AssignRows read(ByteReader in) {
        in.skip(1);
        return new AssignRows(in.string(Names.MAX_LENGTH), in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).string(topic).u32(rows);
    }
}
