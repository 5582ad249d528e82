package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.inspect.SliceVerdict;
import org.tallystick.consensus.intake.RelaySender;
import org.tallystick.consensus.intake.RelayWindows;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.crypto.TagKey;
import org.tallystick.ledger.governance.AddGroup;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.SetPublisherBudget;
import org.tallystick.ledger.log.Authenticator;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Charter;

class UntaggedSlicesTest {
    private static final int LIAR = 1;
    private static final int LEADER = 2;
    private static final int PARTITION = 2;
    private static final int FLOOD_SLICES = 3_000;

    private final MemoryGroup group = new MemoryGroup(4);
    private final MemoryGroup.Host home = group.hosts.getFirst();

    @Test
    void oneMembersAppsCanUseUpOnlyTheirOwnShareOfSignatureChecks() {
        Submission tagged = sliceOf(1);
        Submission untagged = withoutTags(tagged);

        assertThat(IntStream.range(0, 2_000).mapToObj(_ -> group.inspectorOf(0).inspect(untagged, false)))
                .contains(SliceVerdict.Declined.UNCHECKED)
                .doesNotContain(SliceVerdict.Declined.NOT_AUTHENTIC);

        assertThat(home.inspect(tagged).isSigned()).isFalse();
        assertThat(home.inspect(withoutTags(sliceOf(2))).isSigned()).isTrue();
        group.runFor(10_000);
        assertThat(home.inspect(untagged).isSigned()).isTrue();
    }

    /** Each takes a check for every authority key that a seat has had. */
    @Test
    void norCanTheyHaveMoreThanAFewForgedChartersChecked() {
        var forged = new AddGroup(new Charter(
                1,
                group.roster.group(0),
                Collections.nCopies(4, group.authorities.getFirst().sign(new byte[1]))));
        IntFunction<SliceVerdict> verdictFor = member -> group.inspectorOf(0)
                .inspect(
                        group.firstSlices(member, Catalog.GOVERNANCE_PARTITION, IntStream.of(0), forged.encode())
                                .getFirst(),
                        false);

        assertThat(IntStream.range(0, 100).mapToObj(_ -> verdictFor.apply(1)))
                .filteredOn(SliceVerdict.Declined.UNCHECKED::equals)
                .hasSizeGreaterThan(80);
        assertThat(verdictFor.apply(2)).isEqualTo(SliceVerdict.Declined.NOT_AUTHENTIC);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLyingHomesFloodPassesALeaderAFewSlicesAtATimeAndGetsNobodyBlamed(boolean isShownToAll) {
        assertThatAFloodPassesAFewSlicesAtATime(isShownToAll, UntaggedSlicesTest::withoutTags);
    }

    private void assertThatAFloodPassesAFewSlicesAtATime(boolean isShownToAll, UnaryOperator<Submission> spoil) {
        group.createPartitions(2);
        group.enact(new SetPublisherBudget("topic", 2 * FLOOD_SLICES));
        int[] mostUnderWay = {0};
        int[] proposed = {0};
        MemoryGroup.Host leader = group.hosts.get(LEADER);
        leader.sends = message -> {
            if (message instanceof Proposal proposal) {
                // It is asked once for each follower.
                proposal.entries()
                        .forEach(entry -> proposed[0] += entry.batch().slices().size());
                mostUnderWay[0] = Math.max(mostUnderWay[0], proposed[0] / 3 - slicesLoggedAt(leader));
            }
            return true;
        };

        for (int from = 0; from < FLOOD_SLICES; from += 1_000) {
            List<Submission> bare =
                    group.firstSlices(LIAR, PARTITION, IntStream.range(from, from + 1_000), new byte[1]).stream()
                            .map(spoil)
                            .toList();
            for (int member : isShownToAll ? List.of(0, LEADER, 3) : List.of(LEADER)) {
                group.hosts.get(LIAR).deliver(member, new Relay(bare, isShownToAll));
            }
        }
        group.runUntil(() -> proposed[0] > 0);
        home.submit(group.firstSlices(0, PARTITION, IntStream.of(0), new byte[1]));
        group.runUntil(() -> slicesLoggedAt(home) == FLOOD_SLICES + 1);
        group.runFor(3_000_000);

        assertThat(mostUnderWay[0]).isBetween(1, 1 + (isShownToAll ? 3 : 1) * RelayWindows.OPEN_SLICES);
        assertThat(slicesAt(home)
                        .takeWhile(slice -> slice.header().publisher().app().member() == LIAR))
                .as("logged before the honest slice")
                .hasSizeLessThan(FLOOD_SLICES / 3);
        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void howeverManySlicesAreLateShowingThemTakesAFixedShare() {
        group.createPartitions(2);
        group.enact(new SetPublisherBudget("topic", 2 * FLOOD_SLICES));
        int[] shown = {0};
        group.hosts.forEach(host -> host.sends = message -> !(message instanceof Envelope));
        home.sends = message -> {
            // It is asked once for each of the two witnesses.
            shown[0] += message instanceof Relay relay && relay.isLate()
                    ? relay.submissions().size()
                    : 0;
            return !(message instanceof Envelope);
        };

        home.submit(group.firstSlices(0, PARTITION, IntStream.range(0, FLOOD_SLICES), new byte[1]));
        group.runFor(3_000_000);

        assertThat(shown[0] / 2).isBetween(1, 4 * RelaySender.SHOWN_PER_SECOND + 1);
        group.hosts.forEach(host -> host.sends = _ -> true);
        group.runUntil(() -> slicesLoggedAt(home) == FLOOD_SLICES);
    }

    /** The leader's own tag is right, so it cannot see that each follower must check every signature. */
    @Test
    @KnownBug("KB-20")
    void soDoesAFloodWhoseTagsAreWrongForTheFollowers() {
        assertThatAFloodPassesAFewSlicesAtATime(false, UntaggedSlicesTest::withOnlyTheLeadersTagRight);
    }

    private static Submission withOnlyTheLeadersTagRight(Submission real) {
        byte[] encoded = real.authenticator().encode();
        for (int follower : List.of(0, 3)) {
            encoded[encoded.length - (4 - follower) * TagKey.TAG_BYTES] ^= 1;
        }
        return new Submission(real.slice(), ByteReader.decode(encoded, Authenticator::read));
    }

    private static int slicesLoggedAt(MemoryGroup.Host host) {
        return (int) slicesAt(host).count();
    }

    private static Stream<Slice> slicesAt(MemoryGroup.Host host) {
        return host.log.getOrDefault(PARTITION, List.of()).stream()
                .flatMap(range -> range.batches().stream())
                .flatMap(batch -> batch.slices().stream());
    }

    private Submission sliceOf(int issuer) {
        return group.firstSlices(issuer, 1, IntStream.of(0), new byte[1]).getFirst();
    }

    private static Submission withoutTags(Submission real) {
        return new Submission(real.slice(), real.authenticator().withoutTags());
    }
}
