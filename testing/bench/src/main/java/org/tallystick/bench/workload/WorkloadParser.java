package org.tallystick.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallystick.faults.control.Fault;

/** Reads a workload file strictly: an unknown key or a senseless value is an error, never a guess. */
public final class WorkloadParser {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;
    private static final int MAX_COUNT = 1_000_000;
    private static final YAMLMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private WorkloadParser() {}

    public static Workload parse(String yaml) {
        try {
            return workload(new YamlValue("", YAML.readTree(yaml)));
        } catch (JsonProcessingException e) {
            throw new InvalidWorkloadException("The workload is not valid YAML: " + e.getOriginalMessage());
        }
    }

    private static Workload workload(YamlValue file) {
        file.withKeys(
                "seed",
                "scale",
                "client_scale",
                "seconds",
                "warmup",
                "timeout",
                "retention",
                "rtt_ms",
                "streams",
                "faults");
        double seconds = file.get("seconds").positive();
        double warmup = file.get("warmup").notNegative();
        file.get("warmup").require(warmup < seconds, "must be less than 'seconds'");
        List<StreamSpec> streams = file.get("streams").nonEmptyList().stream()
                .map(WorkloadParser::stream)
                .toList();
        file.get("streams")
                .require(
                        streams.stream().map(StreamSpec::name).distinct().count() == streams.size(),
                        "must have different names");
        var faults = new ArrayList<FaultSpec>();
        for (YamlValue fault : file.find("faults").map(YamlValue::list).orElse(List.of())) {
            faults.add(fault(faults.size(), fault));
        }
        return new Workload(
                file.get("seed").wholeNumber(),
                file.find("scale").map(YamlValue::positive).orElse(1.0),
                file.find("client_scale").map(YamlValue::positive).orElse(1.0),
                seconds,
                warmup,
                file.get("timeout").positive(),
                file.find("retention")
                        .filter(value -> !value.node().asText().equals("forever"))
                        .map(YamlValue::positive)
                        .orElse(null),
                file.find("rtt_ms")
                        .map(value -> numbers(value.tuple(Workload.MEMBERS, "one number for each of the 7 members")))
                        .orElse(List.of()),
                streams,
                List.copyOf(faults));
    }

    private static StreamSpec stream(YamlValue stream) {
        stream.withKeys(
                "name", "topics", "partitions", "publishers", "skew", "rate", "burst", "size", "resend", "subscribers");
        List<Double> skew = stream.find("skew")
                .map(value -> numbers(value.tuple(3, "[topic, publisher, partition]")))
                .orElse(List.of(0.0, 0.0, 0.0));
        double resend = stream.find("resend").map(YamlValue::notNegative).orElse(0.0);
        stream.require(resend <= 1, "has a 'resend' above 1");
        var spec = new StreamSpec(
                stream.get("name").text(),
                stream.get("topics").wholeNumber(1, MAX_COUNT),
                stream.get("partitions").wholeNumber(1, MAX_COUNT),
                stream.get("publishers").wholeNumber(1, MAX_COUNT),
                new StreamSpec.Skew(skew.get(0), skew.get(1), skew.get(2)),
                rate(stream.get("rate")),
                stream.find("burst")
                        .map(value -> value.wholeNumber(1, MAX_COUNT))
                        .orElse(1),
                sizes(stream.get("size")),
                resend,
                stream.get("subscribers").list().stream()
                        .map(WorkloadParser::group)
                        .toList());
        stream.require(
                (long) spec.topics() * Math.max(spec.partitions(), spec.publishers()) <= MAX_COUNT,
                "has more than a million partitions or publishers");
        return spec;
    }

    private static List<StreamSpec.RatePoint> rate(YamlValue rate) {
        var points = new ArrayList<StreamSpec.RatePoint>();
        for (YamlValue point : rate.nonEmptyList()) {
            List<Double> pair = numbers(point.tuple(2, "[time, messages/s]"));
            point.require(
                    points.isEmpty() || points.getLast().time() <= pair.get(0),
                    "must not be earlier than the point before it");
            points.add(new StreamSpec.RatePoint(pair.get(0), pair.get(1)));
        }
        return List.copyOf(points);
    }

    private static List<StreamSpec.SizeRow> sizes(YamlValue size) {
        var rows = new ArrayList<StreamSpec.SizeRow>();
        for (YamlValue row : size.nonEmptyList()) {
            List<YamlValue> cells = row.tuple(3, "[weight, min, max]");
            int min = cells.get(1).wholeNumber(0, MAX_MESSAGE_BYTES);
            rows.add(new StreamSpec.SizeRow(
                    cells.get(0).notNegative(), min, cells.get(2).wholeNumber(min, MAX_MESSAGE_BYTES)));
        }
        size.require(rows.stream().anyMatch(row -> row.weight() > 0), "needs a row with a weight above 0");
        return List.copyOf(rows);
    }

    private static SubscriberGroup group(YamlValue group) {
        group.withKeys("copies", "split", "offline", "stalled");
        return new SubscriberGroup(
                group.get("copies").wholeNumber(1, MAX_COUNT),
                group.get("split").wholeNumber(1, MAX_COUNT),
                group.find("offline").map(WorkloadParser::intervals).orElse(List.of()),
                group.find("stalled").map(WorkloadParser::intervals).orElse(List.of()));
    }

    private static List<Interval> intervals(YamlValue intervals) {
        return intervals.list().stream()
                .map(interval -> {
                    List<Double> ends = numbers(interval.tuple(2, "[from, to]"));
                    interval.require(ends.get(0) < ends.get(1), "must end after it begins");
                    return new Interval(ends.get(0), ends.get(1));
                })
                .toList();
    }

    private static FaultSpec fault(int index, YamlValue fault) {
        Fault action = action(fault.withKeys("at", "for", "do", "members", "ms", "to", "percent")
                .get("do"));
        fault.require(
                action.takesMillis() || fault.find("ms").isEmpty(),
                "has 'ms', which only slow_disk and drag take as a delay, and clock_ahead as an error");
        fault.require(action == Fault.CUT || fault.find("to").isEmpty(), "has 'to', which only cut takes");
        fault.require(
                action == Fault.STARVE || fault.find("percent").isEmpty(), "has 'percent', which only starve takes");
        double at = fault.get("at").notNegative();
        return new FaultSpec(
                index,
                new Interval(at, at + fault.get("for").notNegative()),
                action,
                members(fault.get("members")),
                action.takesMillis() ? fault.get("ms").positive() : 0,
                action == Fault.CUT ? members(fault.get("to")) : List.of(),
                action == Fault.STARVE ? percent(fault.get("percent")) : 0);
    }

    private static List<Integer> members(YamlValue list) {
        List<Integer> members = list.nonEmptyList().stream()
                .map(member -> member.wholeNumber(0, Workload.MEMBERS - 1))
                .toList();
        list.require(Set.copyOf(members).size() == members.size(), "lists a member twice");
        return members;
    }

    private static double percent(YamlValue percent) {
        percent.require(percent.positive() <= 100, "must be at most 100");
        return percent.positive();
    }

    private static Fault action(YamlValue name) {
        Optional<Fault> action = Arrays.stream(Fault.values())
                .filter(candidate -> candidate.label().equals(name.text()))
                .findFirst();
        name.require(
                action.isPresent(),
                Arrays.stream(Fault.values())
                        .map(Fault::label)
                        .collect(Collectors.joining(", ", "must be one of ", "")));
        return action.orElseThrow();
    }

    private static List<Double> numbers(List<YamlValue> values) {
        return values.stream().map(YamlValue::notNegative).toList();
    }
}
