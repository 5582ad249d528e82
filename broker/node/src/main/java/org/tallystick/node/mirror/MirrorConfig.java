package org.tallystick.node.mirror;

import java.nio.file.Path;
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
 * @param profile an app of the member whose store it serves. It needs no rights
 */
public record MirrorConfig(
        ClientProfile profile, Address listen, @Nullable Address httpListen, Supplier<ObjectStore> store) {

    /** As a profile names it, if its subscribers reach it at the address on which it listens. */
    public MirrorAddress name() {
        AppId app = profile.credential().app();
        return new MirrorAddress(listen, profile.roster().memberName(app.member()), app.name());
    }

    /** @throws ConfigException if the file, or one that it names, is missing or wrong */
    public static MirrorConfig read(Path file) {
        return JsonFile.read(
                file,
                "mirror's configuration",
                in -> new MirrorConfig(
                        ClientProfile.read(in.path("profile")),
                        in.address("listen"),
                        in.has("httpListen") ? in.address("httpListen") : null,
                        in.section("cold", cold -> ColdConfig.storeIn(cold, null))));
    }
}
