package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.positions.ResumeRules.Cause;
import org.tallystick.client.positions.ResumeRules.Kafka;
import org.tallystick.client.positions.ResumeRules.Native;
import org.tallystick.client.positions.ResumeRules.Reader;
import org.tallystick.client.positions.ResumeRules.Remedy;
import org.tallystick.client.positions.ResumeRules.Verdict;

class ResumeRulesTest {
    @Test
    void aKafkaConsumerHeedsEveryCauseAndIsNeverLeftToItsOwnSetting() {
        assertThat(allRulesFor(new Kafka(false))).extracting(Verdict::cause).containsExactly(Cause.values());
        assertThat(allRulesFor(new Kafka(false))).extracting(Verdict::remedy).doesNotContain(Remedy.BEGIN_ANEW);
    }

    @Test
    void aDeafReaderFromTheEndHeedsEveryCauseByWhichItWouldSkip() {
        assertThat(allRulesFor(new Native(true, false)))
                .extracting(Verdict::cause)
                .containsExactlyElementsOf(Stream.of(Cause.values())
                        .filter(cause -> cause != Cause.LONG_OUTDATED && cause != Cause.RUNNING)
                        .toList());
        assertThat(allRulesFor(new Native(true, false)))
                .extracting(Verdict::remedy)
                .containsOnly(Remedy.REFUSE, Remedy.GO_TO_THE_START);
    }

    @Test
    void neitherAToolNorAListeningReaderFromAnEarlierPlaceIsRefused() {
        assertThat(Stream.of(new Kafka(true), new Native(false, true)).flatMap(reader -> allRulesFor(reader).stream()))
                .extracting(Verdict::remedy)
                .doesNotContain(Remedy.REFUSE);
    }

    /** A running group knows better where it began than a recovery's doubt does, and the members need not be asked. */
    @Test
    void theFirstCauseThatHoldsEndsTheQuestions() {
        var asked = new ArrayList<Cause>();

        var verdict = ResumeRules.decide(new Kafka(false), false, cause -> {
            asked.add(cause);
            return CompletableFuture.completedFuture(cause == Cause.RUNNING || cause == Cause.RECOVERY);
        });

        assertThat(verdict.join()).contains(new Verdict(Cause.RUNNING, Remedy.GO_TO_THE_KNOWN_PLACE));
        assertThat(asked).startsWith(Cause.ADDED).endsWith(Cause.RUNNING);
    }

    private static List<Verdict> allRulesFor(Reader reader) {
        return Stream.of(true, false)
                .flatMap(hasAPosition -> ResumeRules.rulesFor(reader, hasAPosition).stream())
                .toList();
    }
}
