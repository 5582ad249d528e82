package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.inspect.Verdict;
import org.tallystick.ledger.log.Submission;

class UntaggedSlicesTest {
    private final MemoryGroup group = new MemoryGroup(4);
    private final MemoryGroup.Host home = group.hosts.getFirst();

    @Test
    void oneMembersAppsCanUseUpOnlyTheirOwnShareOfSignatureChecks() {
        Submission tagged = sliceOf(1);
        Submission untagged = withoutTags(tagged);

        assertThat(IntStream.range(0, 2_000).mapToObj(_ -> group.inspectorOf(0).inspect(untagged, false)))
                .contains(Verdict.Declined.UNCHECKED)
                .doesNotContain(Verdict.Declined.NOT_AUTHENTIC);

        assertThat(home.inspect(tagged).isSigned()).isFalse();
        assertThat(home.inspect(withoutTags(sliceOf(2))).isSigned()).isTrue();
        group.runFor(10_000);
        assertThat(home.inspect(untagged).isSigned()).isTrue();
    }

    private Submission sliceOf(int issuer) {
        return group.firstSlices(issuer, 1, IntStream.of(0), new byte[1]).getFirst();
    }

    private static Submission withoutTags(Submission real) {
        return new Submission(real.slice(), real.admission().withoutTags());
    }
}
