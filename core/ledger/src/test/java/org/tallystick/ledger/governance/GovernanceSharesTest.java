package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.SeatChange;

class GovernanceSharesTest {
    private static final int MEMBERS = 7;
    private static final int BANK = 4;
    private static final String BANKS_NAME = "m4";
    private static final long SHARE = Limit.GOVERNANCE_BYTES.atFounding();
    private static final List<byte[]> PADDING = Collections.nCopies(100, new byte[0]);

    private final Random random = new Random(1);
    private final List<SigningKey> authorities =
            Stream.generate(() -> SigningKey.generate(random)).limit(MEMBERS).toList();
    private final Roster roster = found(Roster.NO_DISK_STATED);
    private final Catalog catalog = new Catalog(roster);
    private final Map<String, PrivateKeys> keys = new HashMap<>();
    private long nowMillis = 1_800_000_000_000L;

    @Test
    void oneCredentialGetsAQuarterOfItsMembersShareAndNoneOfItsAuthoritys() {
        assertThat(pad("stolen")).isBetween(SHARE / 5, SHARE / 4);
        assertThat(pad("second") + pad("third") + pad("fourth") + pad("fifth")).isBetween(SHARE * 2 / 3, SHARE * 4 / 5);

        assertThat(pad("sixth")).isZero();
        assertThat(tryLog(BANK + 1, "sixth", PADDING)).isPositive();
        assertThat(pad(Courier.NAME)).isBetween(SHARE / 10, SHARE / 8);
        keys.remove(Courier.NAME);
        assertThat(pad(Courier.NAME)).as("another credential of the authority").isPositive();
    }

    @Test
    void theSlicesOfOneBatchCountTogether() {
        GovernanceShares.Trial batch = catalog.shares().trial(nowMillis);
        long bytes = IntStream.range(0, 1000)
                .mapToObj(i -> sliceOf(BANK, "app-" + i / 200, PADDING))
                .filter(batch::admit)
                .mapToLong(GovernanceShares::costOf)
                .sum();

        assertThat(bytes).isBetween(SHARE * 9 / 10, SHARE);
    }

    @Test
    void timeGivesTheShareBackExactlyWhenItWasSaidTo() {
        long padded = pad("stolen");
        Slice next = sliceOf(BANK, "stolen", PADDING);
        long roomAt = catalog.shares().roomAtMillis(next.header().publisher().app(), GovernanceShares.costOf(next));

        assertThat(catalog.shares().trial(roomAt - 1).admit(next)).isFalse();
        assertThat(catalog.shares().trial(roomAt).admit(next)).isTrue();
        nowMillis += 10 * GovernanceShares.RENEWAL.toMillis();
        assertThat(pad("stolen")).as("nothing is saved up").isEqualTo(padded);
    }

    @Test
    void aQuorumGivesMoreAndCannotSilenceTheAuthorities() {
        Stream.of("a", "b", "c", "d", "e").forEach(this::pad);

        enact(new SetLimit(Limit.GOVERNANCE_BYTES, BANKS_NAME, 2 * SHARE));
        assertThat(pad("a")).isGreaterThan(SHARE / 5);

        enact(new SetLimit(Limit.GOVERNANCE_BYTES, BANKS_NAME, 0));
        assertThat(pad("f")).isZero();
        assertThat(pad(Courier.NAME)).isGreaterThan(Enactment.MAX_BYTES);
    }

    @Test
    void revokingGivesBackWhatTheAppUsedButNotWithoutEnd() {
        long atFirst = Stream.of("app", "app2", "app3", "app4", "app5")
                .mapToLong(this::pad)
                .sum();

        propose(new Revoke(BANKS_NAME, "app", null));
        assertThat(catalog.shares().usedBytes(BANKS_NAME, false, nowMillis)).isBetween(SHARE * 7 / 10, SHARE * 4 / 5);

        long total = 0;
        for (int i = 0; i < 20; i++) {
            total += pad("next-" + i);
            propose(new Revoke(
                    BANKS_NAME, "next-" + i, keysOf("next-" + i).publicKeys().signing()));
        }
        // One share is given back in all. Beyond that there is only what was too little for another slice at first.
        assertThat(total).isBetween(SHARE * 9 / 10, SHARE + (SHARE - atFirst));
    }

    /** Short changes that the member can enact alone leave the most behind for each byte of the log. */
    @Test
    void aMemberThatUsesAllItsSharesOnProposalsCostsAReplayerLittleMemory() {
        long before = heapInUse();
        int[] apps = {0};
        IntFunction<Change> revocation = any -> new Revoke(BANKS_NAME, Integer.toString(apps[0]++, 36), null);
        Supplier<byte[]> proposals = () -> proposal(IntStream.range(0, Motion.MAX_CHANGES)
                        .mapToObj(revocation)
                        .toList())
                .encode();
        for (int credential = 0; credential < 12; credential++) {
            String app = credential < 4 ? Courier.NAME : "app-" + credential;
            keys.remove(app);
            for (int perSlice : List.of(20, 1)) {
                while (tryLog(
                                BANK,
                                app,
                                Stream.generate(proposals).limit(perSlice).toList())
                        > 0) {}
            }
            propose(new Revoke(BANKS_NAME, app, keysOf(app).publicKeys().signing()));
        }

        assertThat(heapInUse() - before).isLessThan(32L * Limits.MIB);
        assertThat(catalog.decisions().numbered(1001)).isPresent();
    }

    @Test
    void anAuthorityCanProposeNewKeysForAllItsNodesHoweverManyGroupsThereAre() {
        Roster large = found(Roster.NO_DISK_STATED, 400);
        List<SeatChange.Node> nodes = IntStream.range(0, 400)
                .mapToObj(group -> new SeatChange.Node(group, large.group(group).node(BANK)))
                .toList();
        var change = new SeatChange(1, BANK, large.members().get(BANK), true, nodes);
        Slice slice = sliceOf(
                BANK,
                Courier.NAME,
                List.of(proposal(List.of(new ChangeSeat(change))).encode()));

        assertThat(catalog.shares().trial(nowMillis).admit(slice))
                .as("with one group's share")
                .isFalse();
        assertThat(new Catalog(large).shares().trial(nowMillis).admit(slice)).isTrue();
    }

    @Test
    void theFoundingLimitsOfAllMembersTogetherFitTheStatedDisk() {
        for (int diskGib : List.of(Roster.MIN_DISK_GIB, 100, 32 * 1024, Roster.MAX_DISK_GIB)) {
            AgreedLimits agreedLimits = new Catalog(found(diskGib)).rules();
            long share = agreedLimits.limit(Limit.RETAINED_BYTES, BANKS_NAME);

            assertThat((double) MEMBERS * share / ((long) diskGib << 30)).isBetween(0.24, 0.5);
            assertThat(MEMBERS * agreedLimits.limit(Limit.PARTITIONS, BANKS_NAME))
                    .isBetween(6_000L * MEMBERS, (long) Catalog.MAX_PARTITIONS_PER_GROUP);
            assertThat(agreedLimits.limit(Limit.MEMBER_RATE, BANKS_NAME)).isBetween(32L * Limits.MIB, share / 8);
        }
    }

    private static long heapInUse() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** Logs all that one app of the bank can, and returns what that counts for. */
    private long pad(String app) {
        long total = 0;
        for (long bytes; (bytes = tryLog(BANK, app, PADDING)) > 0; ) {
            total += bytes;
            assertThat(total).isLessThan(10 * SHARE);
        }
        return total;
    }

    private OpenMotion proposal(List<Change> changes) {
        return OpenMotion.sign(
                roster.exchange(),
                authorities.get(BANK),
                new Motion(BANK, random.nextLong(), Retention.UNLIMITED, "", changes));
    }

    private Motion propose(Change change) {
        OpenMotion signed = proposal(List.of(change));
        carry(signed);
        return signed.motion();
    }

    private void enact(Change change) {
        Motion motion = propose(change);
        IntStream.range(0, BANK)
                .forEach(member -> carry(
                        MotionVote.sign(roster.exchange(), authorities.get(member), motion.digest(), member, true)));
    }

    private void carry(Encodable command) {
        assertThat(tryLog(0, "carrier", List.of(command.encode()))).isPositive();
    }

    /** Returns what the slice counts for, or 0 if replicas would not have logged it. */
    private long tryLog(int member, String app, List<byte[]> commands) {
        Slice slice = sliceOf(member, app, commands);
        if (!catalog.shares().trial(nowMillis).admit(slice)) {
            return 0;
        }
        catalog.apply(Batch.after(catalog.head(), 0, 0, nowMillis, 0, List.of(slice)));
        return GovernanceShares.costOf(slice);
    }

    private Slice sliceOf(int member, String app, List<byte[]> commands) {
        PrivateKeys own = keysOf(app);
        var records = Records.of(commands);
        var header = new SliceHeader(
                new PublisherId(new AppId(member, app, own.publicKeys()), 0),
                Catalog.GOVERNANCE_PARTITION,
                1,
                0,
                commands.size(),
                records.root());
        return new Slice(
                header,
                Authorship.sign(
                                roster.exchange(),
                                Credential.issue(
                                        roster.exchange(),
                                        own.signing(),
                                        header.publisher().app()),
                                own.signing(),
                                List.of(header))
                        .get(0),
                records);
    }

    private PrivateKeys keysOf(String app) {
        return keys.computeIfAbsent(app, any -> PrivateKeys.generate(random));
    }

    private Roster found(int diskGib) {
        return found(diskGib, 1);
    }

    private Roster found(int diskGib, int groups) {
        var address = new Address("localhost", 1);
        return Roster.founding(
                "test",
                diskGib,
                IntStream.range(0, MEMBERS)
                        .mapToObj(i -> new Member("m" + i, authorities.get(i).verifyingKey()))
                        .toList(),
                Stream.generate(() -> new Group(Stream.generate(() -> new NodeEntry(
                                        PrivateKeys.generate(random).publicKeys(), address, address))
                                .limit(MEMBERS)
                                .toList()))
                        .limit(groups)
                        .toList());
    }
}
