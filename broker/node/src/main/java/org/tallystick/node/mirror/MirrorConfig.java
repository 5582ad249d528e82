package org.tallystick.node.mirror;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.objects.ObjectStore;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.JsonFile;
import org.tallystick.config.MirrorAddress;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.node.ColdConfig;

/**
 * A mirror's configuration, read and checked.
 *
 * @param profile an app, which needs no rights. With a store, it is of the member whose store that is
 * @param store null if it serves copies
 * @param copies the folders of {@code tally export --follow}
 */
public record MirrorConfig(
        ClientProfile profile,
        Address listen,
        @Nullable Address httpListen,
        @Nullable Supplier<ObjectStore> store,
        List<Path> copies) {

    /** As a profile names it, if its subscribers reach it at the address on which it listens. */
    public MirrorAddress name() {
        AppId app = profile.credential().app();
        return new MirrorAddress(listen, profile.roster().memberName(app.member()), app.name());
    }

    /** @throws ConfigException if the file, or one that it names, is missing or wrong */
    public static MirrorConfig read(Path file) {
        return JsonFile.read(file, "mirror's configuration", in -> {
            List<Path> copies = in.has("copies") ? in.listOf("copies", file::resolveSibling, "a folder") : List.of();
            if (in.has("cold") && !copies.isEmpty()) {
                throw in.wrong("copies", "cannot stand beside \"cold\". Run a mirror for each");
            }
            return new MirrorConfig(
                    ClientProfile.read(in.path("profile")),
                    in.address("listen"),
                    in.has("httpListen") ? in.address("httpListen") : null,
                    copies.isEmpty() ? in.section("cold", cold -> ColdConfig.storeIn(cold, null)) : null,
                    copies);
        });
    }
}
