package org.tallystick.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.VerifyingKey;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Roster;

/**
 * An office's own record of the credentials that it has issued, kept beside its authority key. Issuing needs no network, and
 * every client replays the governance log, so only revocations go there.
 */
public final class IssuedCredentials {
    private static final String FILE = "issued-credentials.txt";

    /**
     * @param key the app's signing key
     * @param authority the key that issued it
     * @param guestUntil null unless it is a guest's
     * @param firstUntil the same, but for a renewal the expiry of the credential that it goes on from
     */
    public record Entry(
            Instant issuedAt,
            Digest exchange,
            String member,
            String app,
            VerifyingKey key,
            VerifyingKey authority,
            @Nullable Instant guestUntil,
            @Nullable Instant firstUntil) {}

    private final Path file;

    public IssuedCredentials(Path authorityFile) {
        file = authorityFile.resolveSibling(FILE);
    }

    public Path file() {
        return file;
    }

    /** Call before the credential is handed out, so that a crash leaves none unrecorded. */
    public void add(Roster roster, AppId app) {
        String line = String.join(
                " ",
                Instant.ofEpochSecond(Instant.now().getEpochSecond()).toString(),
                roster.exchange().toString(),
                roster.memberName(app.member()),
                app.name(),
                app.keys().signing().toString(),
                roster.members().get(app.member()).authority().toString());
        if (app.isGuest()) {
            line += " " + Instant.ofEpochMilli(app.guestUntilMillis());
        }
        if (app.isRenewal()) {
            line += " " + Instant.ofEpochMilli(app.firstUntilMillis());
        }
        try {
            AtomicFile.appendLine(file, line);
        } catch (IOException e) {
            throw new ConfigException("Nothing was issued, because it cannot be recorded in " + file + ": " + e, e);
        }
    }

    /** The app as the renewal of the last guest's credential for its name and keys, or as it is if there has been none. */
    public AppId asRenewal(Roster roster, AppId app) {
        return of(roster.exchange(), roster.memberName(app.member()), app.name()).stream()
                .filter(entry -> app.isGuest() && entry.key().equals(app.keys().signing()))
                .flatMap(entry -> Stream.ofNullable(entry.firstUntil()))
                .reduce((earlier, later) -> later)
                .map(first ->
                        new AppId(app.member(), app.name(), app.keys(), app.guestUntilMillis(), first.toEpochMilli()))
                .orElse(app);
    }

    /** Oldest first. */
    public List<Entry> of(Digest exchange, String member) {
        return inLinesWith("", exchange, member);
    }

    /** A damaged line holds this up only if it names the app. */
    public List<Entry> of(Digest exchange, String member, String app) {
        return inLinesWith(" " + member + " " + app + " ", exchange, member);
    }

    private List<Entry> inLinesWith(String text, Digest exchange, String member) {
        try {
            return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
                    .stream()
                            .filter(line -> !line.isBlank() && line.contains(text))
                            .map(this::parse)
                            .filter(entry -> entry.exchange().equals(exchange)
                                    && entry.member().equals(member))
                            .toList();
        } catch (IOException e) {
            throw new ConfigException(file + " cannot be read: " + e, e);
        }
    }

    private Entry parse(String line) {
        String[] fields = line.split(" ", -1);
        try {
            MalformedException.require(
                    fields.length >= 6 && fields.length <= 8, "it needs six fields, and a guest's expiries");
            return new Entry(
                    Instant.parse(fields[0]),
                    Digest.fromHex(fields[1]),
                    fields[2],
                    fields[3],
                    new VerifyingKey(HexFormat.of().parseHex(fields[4])),
                    new VerifyingKey(HexFormat.of().parseHex(fields[5])),
                    fields.length > 6 ? Instant.parse(fields[6]) : null,
                    fields.length > 6 ? Instant.parse(fields[fields.length - 1]) : null);
        } catch (MalformedException | IllegalArgumentException | DateTimeException e) {
            throw new ConfigException(file + " has a damaged line. Mend or remove it: " + line, e);
        }
    }
}
