package org.tallystick.cold;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.storage.history.LocalLog;

/**
 * What a data folder that is older than its object store must know to search it.
 *
 * @param enacted the last recovery that the node knew, which tells the segments of a branch that was given up from the others
 */
record Inventory(List<Integer> partitions, RecoveryBases enacted) implements Encodable {
    static final Inventory EMPTY = new Inventory(List.of(), RecoveryBases.NONE);

    static Inventory of(LocalLog local) {
        return new Inventory(local.partitions(), local.enactedRecovery());
    }

    /** A node that is being rebuilt knows less than its store does. */
    Inventory with(Inventory other) {
        return new Inventory(
                Stream.concat(partitions.stream(), other.partitions.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                other.enacted.number() >= enacted.number() ? other.enacted : enacted);
    }

    static Inventory read(ByteReader in) {
        return new Inventory(in.list(Integer.MAX_VALUE, ByteReader::u32), RecoveryBases.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.list(partitions.stream().<Encodable>map(id -> rest -> rest.u32(id)).toList())
                .put(enacted);
    }
}
