package org.tallystick.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A part of a workload file that knows where it stands, so that every complaint can name the place. */
record YamlValue(String path, JsonNode node) {
    /** Checks that this is a mapping with no other keys than these. */
    YamlValue withKeys(String... allowed) {
        require(node.isObject(), "must be a mapping");
        List<String> known = List.of(allowed);
        node.fieldNames()
                .forEachRemaining(key -> require(
                        known.contains(key),
                        "has the unknown key '%s' (known: %s)".formatted(key, String.join(", ", known))));
        return this;
    }

    YamlValue get(String key) {
        require(node.hasNonNull(key), "needs the key '%s'".formatted(key));
        return new YamlValue(path.isEmpty() ? key : path + "." + key, node.get(key));
    }

    Optional<YamlValue> find(String key) {
        return node.hasNonNull(key) ? Optional.of(get(key)) : Optional.empty();
    }

    List<YamlValue> list() {
        require(node.isArray(), "must be a list");
        return IntStream.range(0, node.size())
                .mapToObj(i -> new YamlValue(path + "[" + i + "]", node.get(i)))
                .toList();
    }

    List<YamlValue> nonEmptyList() {
        List<YamlValue> items = list();
        require(!items.isEmpty(), "must not be empty");
        return items;
    }

    List<YamlValue> tuple(int size, String shape) {
        require(node.isArray() && node.size() == size, "must be " + shape);
        return list();
    }

    String text() {
        require(node.isValueNode() && !node.asText().isBlank(), "must be a word");
        return node.asText();
    }

    long wholeNumber() {
        require(node.isIntegralNumber() && node.canConvertToLong(), "must be a whole number");
        return node.longValue();
    }

    int wholeNumber(int min, int max) {
        long number = wholeNumber();
        require(number >= min && number <= max, "must be from %d to %d".formatted(min, max));
        return (int) number;
    }

    double notNegative() {
        require(node.isNumber() && Double.isFinite(node.doubleValue()), "must be a number");
        require(node.doubleValue() >= 0, "must not be negative");
        return node.doubleValue();
    }

    double positive() {
        require(notNegative() > 0, "must be above 0");
        return node.doubleValue();
    }

    void require(boolean condition, String complaint) {
        if (!condition) {
            throw new InvalidWorkloadException((path.isEmpty() ? "The workload" : path) + " " + complaint
                    + ". The format is described in workloads/README.md.");
        }
    }
}
