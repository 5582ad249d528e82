package org.tallystick.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.roster.Generation;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.Option;

/** How the client commands find their exchange. */
final class ProfileOptions {
    @Option(
            names = "--profile",
            paramLabel = "FILE",
            defaultValue = "${env:TALLY_PROFILE}",
            description = "The app's credential and exchange. Default: TALLY_PROFILE from the environment.")
    private @Nullable Path file;

    // Off by default, because one member can withhold data unnoticed. Turn it on to see what that member serves, or if
    // no other can be reached. The gain was not measured, and no journal entry is about this switch. See
    // ClientOptions.withOnlyMember.
    @Option(
            names = "--only-member",
            paramLabel = "NAME",
            description = "Talk to this member's node and no other. All that it says is still verified.")
    private @Nullable String onlyMember;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for an answer or an acknowledgement. Default: 30.")
    private Duration timeout = Duration.ofSeconds(30);

    Duration timeout() {
        return timeout;
    }

    Optional<String> onlyMember() {
        return Optional.ofNullable(onlyMember);
    }

    boolean isGiven() {
        return file != null && !file.toString().isEmpty();
    }

    TallyClient connect() {
        return connect(read());
    }

    ClientProfile read() {
        return read(file);
    }

    static ClientProfile read(@Nullable Path file) {
        if (file == null || file.toString().isEmpty()) {
            throw new CommandException("""
                    No profile was given. Pass --profile FILE, or set TALLY_PROFILE.
                    To try Tallystick, run `./tally dev --dir DIR`, which writes DIR/client.profile.""");
        }
        return ClientProfile.read(file);
    }

    /** The client reports on stderr whenever it leaves a member, and when reads may be stale. */
    TallyClient connect(ClientProfile profile) {
        return connect(profile, ClientOptions.DEFAULT);
    }

    /** One of several that share a long read, and so take turns at the members. */
    TallyClient connectAnother(ClientProfile profile, int number) {
        Generation members = profile.roster().generation();
        int own = members.placeOf(profile.credential().app().member());
        return connect(profile, ClientOptions.DEFAULT.withHome(members.seatAt((own + number) % members.size())));
    }

    private TallyClient connect(ClientProfile profile, ClientOptions usual) {
        Roster roster = profile.roster();
        var notices = new MemberNotices(roster);
        ClientOptions options = usual.withRequestTimeout(timeout).withListener(notices);

        if (onlyMember != null) {
            options = options.withOnlyMember(memberNamed(roster, onlyMember));
        }
        TallyClient client = TallyClient.connect(profile, options);
        notices.follow(client::roster);
        return client;
    }

    static int memberNamed(Roster roster, String name) {
        List<String> names = roster.presentNames();
        if (!names.contains(name)) {
            throw new CommandException("The exchange " + roster.name() + " has no member " + name + ". Its members are "
                    + String.join(", ", names) + ".");
        }
        return roster.memberNames().indexOf(name);
    }
}
