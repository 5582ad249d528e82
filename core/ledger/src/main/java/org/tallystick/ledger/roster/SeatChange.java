package org.tallystick.ledger.roster;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/**
 * What begins an epoch: new keys, machines or a new holder for one seat. If it names the seat after the last, it adds that one. If
 * the new holder is nobody, it {@link #vacates} the seat.
 *
 * @param holder the seat's member from then on. It may be the same
 * @param keepsCredentials whether apps may go on using what the seat's earlier authority keys have issued
 * @param nodes those that change, by rising group
 */
public record SeatChange(int epoch, int member, Member holder, boolean keepsCredentials, List<Node> nodes)
        implements Encodable {
    /** All that a batch's header has room for. */
    public static final int MAX_EPOCH = (1 << 24) - 1;

    private static final int MAX_NODES = 1000;

    /** It stands in place of the holder and all that follows, where the seat is vacated. */
    private static final int EMPTY_NAME = 0;

    public record Node(int group, NodeEntry entry) implements Encodable {
        private static Node read(ByteReader in) {
            return new Node(in.u16(), NodeEntry.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.u16(group).put(entry);
        }
    }

    public SeatChange {
        nodes = List.copyOf(nodes);
        require(epoch >= 1 && epoch <= MAX_EPOCH, "an epoch is out of range");
        require(!holder.isNobody() || (!keepsCredentials && nodes.isEmpty()), "a vacant seat keeps nothing");
        for (int i = 1; i < nodes.size(); i++) {
            require(
                    nodes.get(i - 1).group() < nodes.get(i).group(),
                    "a change must list its groups in order, each once");
        }
    }

    public static SeatChange leaving(int epoch, int seat) {
        return new SeatChange(epoch, seat, Member.nobodyIn(seat), false, List.of());
    }

    /** True if the seat's member leaves. That retires its node in every group, so none is listed. */
    public boolean vacates() {
        return holder.isNobody();
    }

    /** True if it would be that roster's next change, and gives the seat to another member. */
    public boolean replacesAMemberOf(Roster roster) {
        return epoch == roster.epoch() + 1
                && !vacates()
                && member < roster.members().size()
                && !holder.name().equals(roster.memberName(member));
    }

    /** True if it would be that roster's next change, and brings one more member. */
    public boolean addsASeatTo(Roster roster) {
        return epoch == roster.epoch() + 1
                && !vacates()
                && member == roster.members().size();
    }

    /** True if it would be that roster's next change, and begins a generation. */
    public boolean resizes(Roster roster) {
        return addsASeatTo(roster) || (vacates() && epoch == roster.epoch() + 1);
    }

    /** Null if the seat's node in that group stays as it is. */
    public @Nullable NodeEntry nodeIn(int group) {
        for (Node node : nodes) {
            if (node.group() == group) {
                return node.entry();
            }
        }
        return null;
    }

    public static SeatChange read(ByteReader in) {
        int epoch = in.u32();
        int seat = in.u8();
        if (in.peekU16(0) == EMPTY_NAME) {
            in.skip(Short.BYTES);
            return leaving(epoch, seat);
        }
        return new SeatChange(epoch, seat, Member.read(in), in.bool(), in.list(MAX_NODES, Node::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(epoch).u8(member);
        if (vacates()) {
            out.u16(EMPTY_NAME);
        } else {
            out.put(holder).bool(keepsCredentials).list(nodes);
        }
    }
}
