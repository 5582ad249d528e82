package org.tallystick.faults.lies;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.transport.LocalIdentity;

/** A new app of a lying member. Its credential is real, and its signatures never are. */
public final class UnsignedApp {
    private final ClientProfile profile;
    private final List<TagKey> tagKeys;
    private int instances;

    public UnsignedApp(Seat seat, SigningKey authority) {
        Roster roster = seat.roster();
        profile = ClientProfile.issue(roster, seat.member(), authority, "rogue");
        tagKeys = seat.group().nodes().stream()
                .map(node -> profile.keys()
                        .agreement()
                        .agree(
                                node.keys().agreement(),
                                roster.exchange(),
                                profile.credential().app())
                        .orElseThrow())
                .toList();
    }

    public LocalIdentity identity() {
        return LocalIdentity.of(profile);
    }

    /** A new publisher's first slice, so that it is always next in line. */
    public Submission slice(int partition, IntPredicate hasGoodTag) {
        byte[] record = new byte[64];
        ThreadLocalRandom.current().nextBytes(record);
        Records records = Records.of(List.of(record));
        var publisher = new PublisherId(profile.credential().app(), instances++);
        var header = new SliceHeader(publisher, partition, 0, 0, 1, records.root());
        // Made for another exchange: only the full check shows it to be wrong.
        Authorship authorship = Authorship.sign(
                        records.root(), profile.credential(), profile.keys().signing(), List.of(header))
                .getFirst();
        var slice = new Slice(header, authorship, records);
        Authenticator authenticator = Authenticator.of(tagKeys, slice);
        for (int member = 0; member < tagKeys.size(); member++) {
            authenticator.tags()[member * TagKey.TAG_BYTES] ^= (byte) (hasGoodTag.test(member) ? 0 : 1);
        }
        return new Submission(slice, authenticator);
    }
}
