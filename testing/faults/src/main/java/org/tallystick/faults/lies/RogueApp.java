package org.tallystick.faults.lies;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.roster.Roster;

/** A publisher with a real credential, which makes its own slices instead of using the client library. */
public final class RogueApp {
    private final Roster roster;
    private final Credential credential;
    private final PrivateKeys keys;
    private final Dice dice;
    private final Knowledge known;
    private final List<TagKey> tagKeys;
    private int instances;

    public RogueApp(Roster roster, int group, Credential credential, PrivateKeys keys, Dice dice, Knowledge known) {
        this.roster = roster;
        this.credential = credential;
        this.keys = keys;
        this.dice = dice;
        this.known = known;
        Group nodes = roster.group(group);
        tagKeys = IntStream.range(0, nodes.size())
                .mapToObj(seat -> (nodes.hasSeat(seat) ? nodes.node(seat).keys() : keys.publicKeys()).agreement())
                .map(other -> keys.agreement()
                        .agree(other, roster.exchange(), credential.app())
                        .orElseThrow())
                .toList();
    }

    public AppId id() {
        return credential.app();
    }

    /** A well-signed slice whose tags are right only for some members. */
    public Submission withBadTags(int partition, IntPredicate hasGoodTag) {
        return submission(instances++, partition, true, hasGoodTag);
    }

    /** Other bytes in each, under one sequence number. */
    public List<Submission> twoVersions(int partition) {
        int instance = instances++;
        return List.of(
                submission(instance, partition, true, _ -> true), submission(instance, partition, true, _ -> true));
    }

    /** Aardvark's attack: a bad signature, so that only the members with a good tag can accept the slice. */
    public Submission unsigned(int partition, IntPredicate hasGoodTag) {
        Submission submission = submission(instances++, partition, false, hasGoodTag);
        known.add(submission, false);
        return submission;
    }

    /** That of a new publisher. */
    SliceHeader newHeader(int partition, long firstSequence, Records records) {
        return headerOf(instances++, partition, firstSequence, records);
    }

    /** A valid slice, which anybody may now log. If the header names another app, it is a forgery. */
    Submission signed(SliceHeader header, Records records) {
        Submission submission = submission(header, records, true, _ -> true);
        if (header.publisher().app().equals(credential.app())) {
            known.add(submission, true);
        }
        return submission;
    }

    /** A new publisher's first slice, so that it is always next in line. */
    private Submission submission(int instance, int partition, boolean isSigned, IntPredicate hasGoodTag) {
        Records records = Records.of(List.of(dice.bytes(64)));
        return submission(headerOf(instance, partition, 0, records), records, isSigned, hasGoodTag);
    }

    private SliceHeader headerOf(int instance, int partition, long firstSequence, Records records) {
        var publisher = new PublisherId(credential.app(), instance);
        return new SliceHeader(publisher, partition, 0, firstSequence, records.count(), records.root());
    }

    private int lastRecoveryIn(int partition) {
        List<CertifiedRange> ranges = known.ranges(partition);
        return ranges.isEmpty()
                ? 0
                : (int) LeaderSchedule.recoveryOf(
                        ranges.getLast().certificate().leaf().view());
    }

    private Submission submission(SliceHeader header, Records records, boolean isSigned, IntPredicate hasGoodTag) {
        Digest exchange = roster.exchange();
        // A bad one is made for another exchange, so only the full check shows it to be wrong.
        Authorship authorship = Authorship.sign(
                        isSigned ? exchange : records.root(),
                        credential,
                        keys.signing(),
                        List.of(header),
                        lastRecoveryIn(header.partition()))
                .getFirst();
        var slice = new Slice(header, authorship, records);
        Authenticator authenticator = Authenticator.of(tagKeys, slice);
        for (int member = 0; member < tagKeys.size(); member++) {
            if (!hasGoodTag.test(member)) {
                authenticator.tags()[member * TagKey.TAG_BYTES] ^= 1;
            }
        }
        return new Submission(slice, authenticator);
    }
}
