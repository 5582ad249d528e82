package org.tallystick.client.offline;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.roster.Roster;

/**
 * A file, and what its author expects of it.
 *
 * @param expected a part of its verdict as JSON, or of the reason if it is invalid
 */
record ProofVector(String name, byte[] bytes, Roster roster, boolean isValid, String expected) {
    /** Gathers the vectors of one kind. Each is to be checked against the founding roster, unless it says otherwise. */
    static class Maker {
        final List<ProofVector> vectors = new ArrayList<>();
        final ProofFactory proofFactory = ProofFactory.ofSeven();
        final Roster founding = proofFactory.roster;
        final ChainHead genesis = proofFactory.genesis(ProofFactory.PARTITION);
        final Batch first = proofFactory.batch(
                genesis,
                proofFactory.slice(0, "Hold TGHU-0815", ""),
                proofFactory.slice(2, "a", "b", "Release MSKU-4711"));
        final Batch second = proofFactory.batch(first.head(), "Pay 100");
        final Batch third = proofFactory.batch(second.head(), "Pay 200");

        void valid(String name, byte[] bytes, String expected) {
            valid(name, bytes, founding, expected);
        }

        void valid(String name, byte[] bytes, Roster roster, String expected) {
            vectors.add(new ProofVector(name, bytes, roster, true, expected.replace('\'', '"')));
        }

        void invalid(String name, byte[] bytes, String reason) {
            invalid(name, bytes, founding, reason);
        }

        void invalid(String name, byte[] bytes, Roster roster, String reason) {
            vectors.add(new ProofVector(name, bytes, roster, false, reason));
        }

        static byte[] replace(byte[] bytes, String text, String forgery) {
            return new String(bytes, StandardCharsets.ISO_8859_1)
                    .replace(text, forgery)
                    .getBytes(StandardCharsets.ISO_8859_1);
        }

        static byte[] resized(byte[] bytes, int by) {
            return Arrays.copyOf(bytes, bytes.length + by);
        }

        static LeafSet leavingOut(int index) {
            var supported = new BitSet();
            supported.set(0, 3);
            supported.clear(index);
            return LeafSet.of(supported, 3);
        }

        /** The exchange "four", once it has so many members. */
        static ProofFactory grownTo(int size) throws InvalidProofException {
            var exchange = new ProofFactory("four", 4);
            exchange.growTo(size);
            return exchange;
        }

        /** The same exchange, after the first so many members have each taken a new node key. */
        static ProofFactory rotated(int members) throws InvalidProofException {
            ProofFactory later = ProofFactory.ofSeven();
            for (int member = 0; member < members; member++) {
                later.changeSeat(member, later.roster.memberName(member));
            }
            return later;
        }
    }
}
