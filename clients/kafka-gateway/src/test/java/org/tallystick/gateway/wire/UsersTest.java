package org.tallystick.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.config.FollowedFile;

class UsersTest {
    private final Users users;
    private final String clean;

    UsersTest(@TempDir Path folder) throws IOException {
        users = new Users(folder.resolve("users"));
        users.set("ana", "secret", folder.resolve("front desk.profile"));
        users.set("ben", "secret", folder.resolve("desk.profile"));
        clean = Files.readString(users.file());
    }

    @Test
    void aFileThatAnEditorHasSavedMeansTheSame() throws IOException {
        Users.Contents before = users.read();

        Files.writeString(users.file(), "\uFEFF" + clean.replace("\n", " \t\r\n\r\n"));

        assertThat(users.read()).isEqualTo(before);
        assertThat(users.remove("ana")).isTrue();
        assertThat(users.read().entries()).containsOnlyKeys("ben");
    }

    @Test
    void aNoteInAnotherEncodingLocksNobodyOutAndIsKept() throws IOException {
        Files.writeString(users.file(), "# Zürich\n" + clean, StandardCharsets.ISO_8859_1);

        assertThat(users.remove("ben")).isTrue();

        assertThat(users.read().entries()).containsOnlyKeys("ana");
        assertThat(Files.readString(users.file(), StandardCharsets.ISO_8859_1)).startsWith("# Zürich\n");
    }

    @Test
    void aLineThatIsCommentedOutOrWrongAdmitsNobody() throws IOException {
        Files.writeString(users.file(), "#" + clean + ";" + clean + "carl salt hash desk.profile\n");

        assertThat(users.accountOf("#ana", "secret")).isEmpty();
        assertThat(users.read().entries()).containsOnlyKeys("ben");
        assertThat(users.read().wrongLines()).containsExactly(3, 4, 5);
    }

    @Test
    void aNewFileIsPrivateAndAChangeKeepsWhoMayReadIt() throws IOException {
        assertThat(Files.getPosixFilePermissions(users.file())).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        var forTheGroup = PosixFilePermissions.fromString("r--r-----");
        Files.setPosixFilePermissions(users.file(), forTheGroup);

        users.remove("ana");

        assertThat(Files.getPosixFilePermissions(users.file())).isEqualTo(forTheGroup);
    }

    @Test
    void aChangeIsRefusedWhileAnotherIsUnderWay() throws IOException {
        Files.createFile(users.file().resolveSibling("users.lock"));

        assertThatThrownBy(() -> users.remove("ana")).hasMessageContaining("Nothing was changed");
        assertThat(users.file()).hasContent(clean);
    }

    /** OUT-13 and KN-25. Linux shows the first source also once a link outside has been turned to another file. */
    @ParameterizedTest
    @ValueSource(strings = {"/srv/users", "/srv/users//deleted", "/srv/users~"})
    void nobodyLogsInByAFileThatIsMountedByItself(String source) throws IOException {
        var mounted = new Users(new FollowedFile(users.file(), mountTable()));
        var lastKnown = new LastKnownUsers(mounted);
        assertThat(lastKnown.read().entries()).containsKey("ana");

        mountFrom(source);

        assertThatThrownBy(() -> mounted.accountOf("ana", "secret"))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("Mount its folder");
        assertThatThrownBy(lastKnown::read).isInstanceOf(FollowedFile.ReplacedException.class);
        assertThat(lastKnown.isUnchanged()).isFalse();
    }

    @Test
    void aGatewayDoesNotStartOnAFileThatIsMountedByItself() throws IOException {
        var mounted = new Users(new FollowedFile(users.file(), mountFrom("/srv/users")));

        assertThatThrownBy(mounted::read).isInstanceOf(FollowedFile.ReplacedException.class);
    }

    @Test
    void aFailureToReadRemovesNobodyUnlessTheFileHasChanged() throws IOException {
        Path table = mountTable();
        var lastKnown = new LastKnownUsers(new Users(new FollowedFile(users.file(), table)));
        lastKnown.read();
        Files.delete(table);
        Files.createDirectory(table);

        assertThatThrownBy(lastKnown::read).isInstanceOf(IOException.class);
        assertThat(lastKnown.isUnchanged()).isTrue();

        users.remove("ana");

        assertThatThrownBy(lastKnown::read).isInstanceOf(IOException.class);
        assertThat(lastKnown.isUnchanged()).isFalse();
    }

    private Path mountTable() throws IOException {
        return Files.writeString(
                users.file().resolveSibling("mountinfo"),
                "21 1 8:1 / / rw - ext4 /dev/sda1 rw\n22 21 8:1 /a\\040b /my\\040files rw - ext4 /dev/sda1 rw\n");
    }

    private Path mountFrom(String source) throws IOException {
        return Files.writeString(
                mountTable(),
                "23 21 8:1 " + source + " " + users.file().toRealPath() + " rw - ext4 /dev/sda1 rw\n",
                StandardOpenOption.APPEND);
    }
}
