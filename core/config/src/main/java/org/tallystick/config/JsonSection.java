package org.tallystick.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;

/** One JSON object of a file being read. Errors name the file and the setting, and a setting that nobody reads is one. */
public final class JsonSection {
    private final JsonNode node;
    private final Path file;
    private final String where;
    private final String prefix;
    private final Set<String> known = new TreeSet<>();

    private JsonSection(JsonNode node, Path file, String where, String prefix) {
        this.node = node;
        this.file = file;
        this.where = where;
        this.prefix = prefix;
    }

    static <T> T parse(JsonNode node, Path file, String where, String prefix, Function<JsonSection, T> parse) {
        if (!node.isObject()) {
            throw new ConfigException(
                    where + " is wrong: " + (prefix.isEmpty() ? "it" : prefix + "*") + " must be a JSON object.");
        }
        var section = new JsonSection(node, file, where, prefix);
        T value;
        try {
            value = parse.apply(section);
        } catch (MalformedException e) {
            throw new ConfigException(where + " is wrong: " + e.getMessage() + ".", e);
        }
        node.fieldNames().forEachRemaining(name -> {
            if (!section.known.contains(name)) {
                throw section.wrong(name, "is not a setting. The settings are " + String.join(", ", section.known));
            }
        });
        return value;
    }

    public boolean has(String name) {
        known.add(name);
        return node.hasNonNull(name);
    }

    public String text(String name) {
        JsonNode value = required(name);
        if (!value.isTextual()) {
            throw wrong(name, "must be text in quotes");
        }
        return value.asText();
    }

    /** False if it is left out. */
    public boolean flag(String name) {
        if (has(name) && !required(name).isBoolean()) {
            throw wrong(name, "must be true or false");
        }
        return has(name) && required(name).asBoolean();
    }

    public int integer(String name, int min, int max) {
        JsonNode value = required(name);
        if (!value.isInt() || value.asInt() < min || value.asInt() > max) {
            throw wrong(name, "must be a whole number from " + min + " to " + max);
        }
        return value.asInt();
    }

    public int integer(String name, int min, int max, int fallback) {
        return has(name) ? integer(name, min, max) : fallback;
    }

    /** At least one, and none twice. */
    public List<Integer> distinctIntegers(String name, int min, int max) {
        JsonNode list = required(name);
        List<Integer> numbers = IntStream.range(0, list.isArray() ? list.size() : 0)
                .mapToObj(list::get)
                .filter(value -> value.isInt() && value.asInt() >= min && value.asInt() <= max)
                .map(JsonNode::asInt)
                .distinct()
                .toList();
        if (numbers.isEmpty() || numbers.size() != list.size()) {
            throw wrong(
                    name, "must be a list of different whole numbers from " + min + " to " + max + ", as in [0, 1]");
        }
        return numbers;
    }

    /** For a look at some settings, ahead of a reading that checks them all. */
    public void ignoreTheRest() {
        node.fieldNames().forEachRemaining(known::add);
    }

    public byte[] hex(String name, int bytes) {
        String text = text(name);
        if (text.length() != 2 * bytes || !text.chars().allMatch(HexFormat::isHexDigit)) {
            throw wrong(name, "must be " + 2 * bytes + " hexadecimal digits");
        }
        return HexFormat.of().parseHex(text);
    }

    public byte[] hexUpTo(String name, int maxBytes) {
        int digits = text(name).length();
        if (digits > 2 * maxBytes) {
            throw wrong(name, "is too long");
        }
        return hex(name, digits / 2);
    }

    ObjectNode whole() {
        ignoreTheRest();
        return (ObjectNode) node;
    }

    Path file() {
        return file;
    }

    public Address address(String name) {
        try {
            return Address.parse(text(name));
        } catch (MalformedException e) {
            throw wrong(name, "must be host:port");
        }
    }

    public List<Address> addresses(String name) {
        return listOf(name, Address::parse, "host:port");
    }

    public <T> List<T> listOf(String name, Function<String, T> parse, String form) {
        JsonNode list = required(name);
        try {
            MalformedException.require(list.isArray(), "it is no list");
            return IntStream.range(0, list.size())
                    .mapToObj(i -> parse.apply(list.get(i).asText()))
                    .toList();
        } catch (MalformedException e) {
            throw wrong(name, "must be a list of " + form);
        }
    }

    /** A relative path starts from the file's own folder. */
    public Path path(String name) {
        try {
            return JsonFile.folderOf(file).resolve(text(name)).normalize();
        } catch (InvalidPathException e) {
            throw wrong(name, "must be a path");
        }
    }

    /** The number of the member whom the setting names. */
    public int member(String name, Roster roster) {
        int member = roster.memberNames().indexOf(text(name));
        if (roster.isFormerMember(text(name))) {
            throw wrong(name, "names " + text(name) + ", which has left the exchange");
        }
        if (!roster.hasSeat(member)) {
            throw wrong(name, "must be one of the roster's members: " + String.join(", ", roster.presentNames()));
        }
        return member;
    }

    public <T> T section(String name, Function<JsonSection, T> parse) {
        return parse(required(name), file, where, prefix + name + ".", parse);
    }

    public <T> List<T> sections(String name, Function<JsonSection, T> parse) {
        JsonNode list = required(name);
        if (!list.isArray()) {
            throw wrong(name, "must be a list");
        }
        return IntStream.range(0, list.size())
                .mapToObj(i -> parse(list.get(i), file, where, prefix + name + "[" + i + "].", parse))
                .toList();
    }

    public ConfigException wrong(String name, String problem) {
        return new ConfigException(where + " is wrong: \"" + prefix + name + "\" " + problem + ".");
    }

    private JsonNode required(String name) {
        if (!has(name)) {
            throw wrong(name, "is missing");
        }
        return node.get(name);
    }
}
