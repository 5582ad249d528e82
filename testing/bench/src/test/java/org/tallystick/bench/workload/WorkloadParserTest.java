package org.tallystick.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.faults.control.Fault;

class WorkloadParserTest {
    private static final Path WORKLOADS = Path.of("../../workloads");

    private static String example() throws IOException {
        return Files.readString(WORKLOADS.resolve("README.md")).split("```(yaml)?")[1];
    }

    @Test
    void readsTheExampleInTheFormatsDescription() throws IOException {
        var stream = new StreamSpec(
                "example",
                9,
                37,
                17,
                new StreamSpec.Skew(0.25, 0.25, 0.25),
                List.of(new StreamSpec.RatePoint(0, 111), new StreamSpec.RatePoint(33, 999)),
                1,
                List.of(new StreamSpec.SizeRow(9, 111, 999), new StreamSpec.SizeRow(1, 1111, 3333)),
                0,
                List.of(
                        new SubscriberGroup(1, 9, List.of(), List.of()),
                        new SubscriberGroup(1, 37, List.of(new Interval(41, 47)), List.of())));
        var fault = new FaultSpec(0, new Interval(51, 68), Fault.PAUSE, List.of(0), 0, List.of(), 0);

        assertThat(WorkloadParser.parse(example()))
                .isEqualTo(new Workload(99, 1, 1, 77, 11, 19, null, List.of(), List.of(stream), List.of(fault)));
    }

    @Test
    void readsEveryWorkloadInTheProject() throws IOException {
        var all = new HashMap<String, Workload>();
        try (Stream<Path> files = Files.list(WORKLOADS)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".yaml")).toList()) {
                all.put(file.getFileName().toString(), WorkloadParser.parse(Files.readString(file)));
            }
        }
        Workload liars = Objects.requireNonNull(all.get("liars.yaml"));
        assertThat(liars.honestMembers()).containsExactly(0, 2, 3, 4, 5);
        assertThat(liars.faults().get(4).ms()).isEqualTo(600);
        assertThat(liars.retention()).isEqualTo(60);
        assertThat(Objects.requireNonNull(all.get("peak-wan.yaml")).rttMs()).hasSize(7);
        Workload gray = Objects.requireNonNull(all.get("gray.yaml"));
        assertThat(gray.hasLiars()).isFalse();
        assertThat(gray.faults().get(0).to()).containsExactly(0, 6);
        assertThat(gray.faults().get(3).percent()).isEqualTo(35);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            seed: 99        | sead: 99               | has the unknown key 'sead'
            seed: 99        | "#"                    | needs the key 'seed'
            seed: 99        | seconds: 1             | Duplicate field 'seconds'
            seed: 99        | seed: [                | not valid YAML
            warmup: 11      | warmup: 77             | warmup must be less than 'seconds'
            topics: 9       | topics: 1.5            | streams[0].topics must be a whole number
            topics: 9       | topics: 0              | streams[0].topics must be from 1
            0.25, 0.25]     | 0.25]                  | skew must be [topic, publisher, partition]
            [0, 111]        | [34, 111]              | rate[1] must not be earlier
            [0, 111]        | [0, -1]                | rate[0][1] must not be negative
            3333            | 1048577                | size[1][2] must be from 1111 to 1048576
            offline:        | ofline:                | subscribers[1] has the unknown key 'ofline'
            [41, 47]        | [47, 41]               | offline[0] must end after it begins
            do: pause       | do: explode            | faults[0].do must be one of pause, crash
            do: pause       | do: drag               | faults[0] needs the key 'ms'
            do: pause       | do: pause, ms: 5       | only slow_disk and drag
            do: pause       | do: cut                | faults[0] needs the key 'to'
            do: pause       | do: cut, to: [7]       | to[0] must be from 0 to 6
            do: pause       | do: pause, to: [1]     | which only cut takes
            do: pause       | do: starve             | faults[0] needs the key 'percent'
            do: pause       | do: starve, percent: 0 | percent must be above 0
            do: pause       | do: starve, percent: 101 | percent must be at most 100
            do: pause       | do: pause, percent: 5  | which only starve takes
            members: [0]    | members: [7]           | members[0] must be from 0 to 6
            members: [0]    | members: [1, 1]        | lists a member twice
            """)
    void saysWhatIsWrongAndWhere(String right, String wrong, String complaint) throws IOException {
        String yaml = example().replace(right, wrong);
        assertThatThrownBy(() -> WorkloadParser.parse(yaml))
                .isInstanceOf(InvalidWorkloadException.class)
                .hasMessageContaining(complaint);
    }

    @Test
    void clientScaleRoundsUpButNotBecauseOfBinaryFractions() throws IOException {
        Workload workload = WorkloadParser.parse(example()).withScales(1, 0.07);
        assertThat(workload.scaledClients(100)).isEqualTo(7);
        assertThat(workload.scaledClients(101)).isEqualTo(8);
        assertThat(workload.scaledClients(1)).isEqualTo(1);
    }
}
