package org.tallystick.acceptance.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess.Result;
import org.tallystick.node.Preflight;
import org.tallystick.node.local.FreePorts;

/** Four organizations follow docs/guides/deploy.md word for word, from the release archive. Each machine is a folder. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DeployGuideTest {
    private static final List<String> MEMBERS = List.of("customs", "bank", "port", "line");
    private static final String VOLUNTEER = "customs";
    private static final String NEWCOMER = "insurer";
    private static final String FINGERPRINT = "Fingerprint: ";

    /** The nodes are told that they have 8 cores, which call for two groups if this machine's memory allows. */
    private static final int GROUPS = Preflight.groupsFor(
            8, ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());

    private final Map<String, Map<String, String>> variables = new HashMap<>();
    private final List<TallyProcess> nodes = new ArrayList<>();
    private List<String> enough = MEMBERS.subList(1, 3);
    private Path root = Path.of("");
    private String lastOutput = "";

    @BeforeAll
    void followTheGuide(@TempDir Path folder) throws IOException {
        root = folder;
        var build = TallyProcess.ROOT.resolve("tools/release") + " . && tar -xzf tallystick-*.tar.gz && rm *.tar.gz";
        TallyProcess.start(root, Map.of(), List.of("bash", "-ec", build))
                .finish()
                .succeeded();
        for (String member :
                Stream.concat(MEMBERS.stream(), Stream.of(NEWCOMER)).toList()) {
            var own = new HashMap<String, String>();
            own.put("PATH", root.resolve("tallystick/bin") + ":/usr/bin:/bin");
            own.put("TALLY_JAVA_HOME", System.getProperty("java.home"));
            own.put("TALLY_JAVA_OPTS", "-Xms256m -Xmn128m -Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=8");
            own.put("MEMBER", member);
            own.put("HOST", "127.0.0.1");
            own.put("HOSTED", "auto");
            takeNewPorts(own);
            variables.put(member, own);
        }
        for (DeployGuide.Block block : DeployGuide.blocks("deploy.md")) {
            follow(block);
        }
    }

    private static void takeNewPorts(Map<String, String> own) {
        own.put("PEER_PORT", Integer.toString(FreePorts.firstOf(2).port()));
        own.put("CLIENT_PORT", Integer.toString(FreePorts.firstOf(2).port()));
    }

    @AfterAll
    void stopTheNodes() {
        try {
            for (TallyProcess node : nodes) {
                Result result = node.stop();
                assertThat(result.exitCode()).isEqualTo(143);
                assertThat(result.err()).contains("Stopped cleanly.");
            }
        } finally {
            nodes.forEach(TallyProcess::close);
        }
    }

    @Test
    void everyLinkInTheArchiveLeadsToAFileInIt() throws IOException {
        var relativeLink = Pattern.compile("]\\(([^)#: ]+)[)#]");
        var targets = new ArrayList<Path>();
        try (Stream<Path> files = Files.walk(root.resolve("tallystick"))) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                relativeLink
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
            }
        }
        assertThat(targets).hasSizeGreaterThan(100).filteredOn(Files::notExists).isEmpty();
    }

    @Test
    void aNodeAppInstallsTheVerifierWithoutARegistryAndRunsItsReadmesExample() throws IOException {
        Path app = machine(VOLUNTEER, "app");
        String readme = Files.readString(root.resolve("tallystick/clients/verifier-js/README.md"));
        Files.writeString(app.resolve("package.json"), "{}");
        Files.writeString(app.resolve("app.mjs"), readme.split("```js|```", -1)[1] + """
                const [first, second, third] = process.argv.slice(2).map((file) => readFileSync(file));
                for (const receipt of [first, first, third, first.subarray(1), second, third]) {
                  try { onRecord(receipt); } catch (error) { console.log(error.constructor.name, error.message); }
                }
                """);
        start(
                        VOLUNTEER,
                        "app",
                        "export TALLY_PROFILE=trade-finance.profile; tally topic create three; printf 'a\\nb\\nc\\n' | tally publish three --receipts three")
                .finish()
                .succeeded();
        String script = "npm install --offline --silent --no-audit "
                + root.resolve("tallystick/clients/verifier-js/tallystick-verifier.tgz")
                + "; npx --offline tally-verify roster.json three/* >verdicts; sed -i s/releases/three/ app.mjs; node app.mjs three/*";

        assertThat(TallyProcess.start(app, Map.of(), List.of("bash", "-ec", script))
                        .finish()
                        .succeeded()
                        .lines())
                .containsExactly(
                        "customs a",
                        "Gap offsets 1 to 1 of partition 0 are missing",
                        "Invalid it is not a Tallystick receipt, export or piece of evidence",
                        "customs b",
                        "customs c");
    }

    private void follow(DeployGuide.Block block) throws IOException {
        List<String> members = membersAt(block.place(), VOLUNTEER);
        var running = new ArrayList<TallyProcess>();
        for (String member : members) {
            running.add(start(
                    member,
                    block.place().machine(),
                    block.commands().replace("tally node node.json", "exec tally node node.json")));
        }
        if (block.keepsRunning()) {
            nodes.addAll(running);
            if (members.contains(NEWCOMER)) {
                return;
            }
            running.forEach(node -> node.awaitOutput("This node is current"));
            if (GROUPS > 1 && block.place().machine().equals("node")) {
                running.forEach(node -> node.awaitOutput("[group 1] This node is current"));
            }
            return;
        }
        for (int i = 0; i < members.size(); i++) {
            lastOutput = running.get(i).finish().succeeded().out();
            if (lastOutput.startsWith("Proposal ")) {
                String number = lastOutput.split(" ", 3)[1];
                variables.values().forEach(own -> own.put("NUMBER", number));
            } else if (lastOutput.contains(FINGERPRINT)) {
                // Each member signs the fingerprint that another has told it.
                variablesOf(MEMBERS.get((i + 1) % MEMBERS.size()))
                        .put("FINGERPRINT", lastOutput.split(FINGERPRINT, -1)[1].strip());
            }
        }
        for (String member : members) {
            for (DeployGuide.Parcel parcel : block.parcels()) {
                send(member, machine(member, block.place().machine()), parcel);
            }
        }
    }

    private void send(String sender, Path from, DeployGuide.Parcel parcel) throws IOException {
        String name = parcel.file().replace("$MEMBER", sender);
        assertThat(from.resolve(name)).content().doesNotContain("Secret");
        for (String member : membersAt(parcel.to(), sender)) {
            Files.copy(
                    from.resolve(name), machine(member, parcel.to().machine()).resolve(name), REPLACE_EXISTING);
        }
    }

    private List<String> membersAt(DeployGuide.Place place, String self) {
        return switch (place.whose()) {
            case "each" -> MEMBERS;
            case "enough" -> enough;
            case "the new" -> List.of(NEWCOMER);
            case "your" -> List.of(self);
            default -> List.of(VOLUNTEER);
        };
    }

    private Map<String, String> variablesOf(String member) {
        return Objects.requireNonNull(variables.get(member));
    }

    private Path machine(String member, String kind) throws IOException {
        return Files.createDirectories(root.resolve(member).resolve(kind));
    }

    private TallyProcess start(String member, String kind, String commands) throws IOException {
        return TallyProcess.start(
                machine(member, kind), variablesOf(member), List.of("bash", "-eu", "-o", "pipefail", "-c", commands));
    }

    private Result run(String member, String kind, String commands) throws IOException {
        return start(member, kind, commands).finish();
    }

    @Test
    void theAppReadsBackWhatItPublished() {
        assertThat(nodes).hasSize(MEMBERS.size());
        assertThat(lastOutput).contains("Release container 4711", "customs/trade-finance");
    }

    /** It comes last but for the fifth member, since both change the roster. */
    @Test
    @Order(Integer.MAX_VALUE - 1)
    void aGroupMovesToAnotherMachineWhileAnAppPublishesInBoth() throws IOException {
        assumeTrue(GROUPS == 2, "this machine has too little memory for two groups");
        assertThat(run("bank", "office", "tally roster inspect roster.json")
                        .succeeded()
                        .out())
                .contains("It has 2 groups.", "Each group has a disk of 1024 GiB");
        String withoutOneKey = """
                mkdir half && cp -p keys/group-0.key half && sed 's/: "keys"/: "half"/' node.json > half.json
                tally doctor half.json""";
        assertThat(run("bank", "node", withoutOneKey).out())
                .contains("Group 0: The key file is private", "Group 1: ", "group-1.key does not exist");
        String app = "export TALLY_PROFILE=trade-finance.profile; ";
        run(VOLUNTEER, "app", app + "tally topic create load --partitions 8 --spread 2")
                .succeeded();
        TallyProcess publisher = start(VOLUNTEER, "app", app + """
                for ((n = 1; ; n++)); do echo $n; [ ! -e moved ] || { echo $n > last; break; }; sleep 0.01; done |
                    tally publish load""");
        try (publisher) {
            takeNewPorts(variablesOf(VOLUNTEER));
            for (DeployGuide.Block block : DeployGuide.blocks("moving-a-group.md")) {
                follow(block);
            }
            Files.createFile(machine(VOLUNTEER, "app").resolve("moved"));
            publisher.finish().succeeded();
        }

        run(
                        VOLUNTEER,
                        "app",
                        app
                                + "tally subscribe load --from-beginning --max $(cat last) | sort -n | cmp - <(seq $(cat last))")
                .succeeded();
        nodes.getFirst().awaitOutput("Group 1 has stopped");
        assertThat(run(VOLUNTEER, "app", app + "tally status --member customs")
                        .succeeded()
                        .out())
                .contains(":" + (Integer.parseInt(variablesOf(VOLUNTEER).getOrDefault("CLIENT_PORT", "")) + 1))
                .doesNotContain("no answer");
    }

    @Test
    void secretsStayWhereTheyWereMadeAndOnlyTheirOwnerCanReadThem() throws IOException {
        var secrets = new ArrayList<String>();
        for (String kind : List.of("office", "node", "app")) {
            try (Stream<Path> files = Files.walk(machine(VOLUNTEER, kind), kind.equals("node") ? 2 : 1)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (Files.readString(file).contains("Secret\"")) {
                        secrets.add(kind + "/" + file.getFileName());
                        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                                .isEqualTo("rw-------");
                    }
                }
            }
        }
        assertThat(secrets.remove("node/group-1.key")).isEqualTo(GROUPS > 1);
        assertThat(secrets)
                .containsExactlyInAnyOrder(
                        "office/authority.key", "node/group-0.key", "app/app.key", "app/trade-finance.profile");
        run(VOLUNTEER, "office", "tally keys authority").failedSaying("authority.key already exists");
    }

    @Test
    void oneCommandEncryptsTheKeysOfAllGroups() throws IOException {
        String encrypt = """
                mkdir sealed && cp -rp keys node.json roster.json sealed && cd sealed && echo a-long-passphrase > phrase
                TALLY_NEW_PASSPHRASE_FILE=phrase tally keys encrypt keys
                [ -z "$(grep -l Secret keys/*)" ]
                TALLY_PASSPHRASE_FILE=phrase tally node --check node.json""";

        assertThat(run("port", "node", encrypt).succeeded().out()).contains("port, group " + (GROUPS - 1));
    }

    @Test
    void theReleaseHoldsAllThatItNeedsAndNoTestCode() throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve("tallystick"))) {
            assertThat(files)
                    .noneMatch(Files::isSymbolicLink)
                    .map(file -> file.getFileName().toString())
                    .noneMatch(name -> name.matches("tallystick-(adversary|simulator|bench|checker).*"));
        }
        run("bank", "office", "tally bench").failedSaying("checkout");
    }

    @Test
    void anAssemblerWhoSwapsAMembersNodeGetsNoSignatureFromIt() throws IOException {
        String swap = """
                mkdir swapped && cp customs.member port.member line.member swapped && cd swapped
                tally keys node --peer-address a:1 --client-address a:2
                sed "0,/\\"signingKey.*/s//$(grep signingKey node.pub)/" ../bank.member > bank.member
                tally roster assemble tidewater *.member --out ../../../bank/office/swapped.json""";
        run(VOLUNTEER, "office", swap).succeeded();

        String sign = "tally roster sign swapped.json --mine bank.member --authority authority.key --out second";
        run("bank", "office", "tally roster inspect swapped.json --mine bank.member")
                .failedSaying("misstates bank", "other keys");
        run("bank", "office", sign + " --fingerprint $FINGERPRINT").failedSaying("does not have that fingerprint");
        run("bank", "office", sign + " --fingerprint $(tally roster inspect swapped.json | tail -n 1 | cut -d' ' -f2)")
                .failedSaying("misstates bank");
        assertThat(machine("bank", "office").resolve("second")).doesNotExist();
    }

    @Test
    void aCombinerWhoReroutesOneMembersLinkToAnotherShowsInTheAddresses() throws IOException {
        String port = variablesOf("line").get("PEER_PORT");
        run("bank", "office", "sed s/127.0.0.1:" + port + "/proxy:1/ roster.json > rerouted.json")
                .succeeded();

        String shown = " --mine $MEMBER.member | grep ^Addresses:";
        String others = run("line", "office", "tally roster inspect roster.json" + shown)
                .succeeded()
                .out();
        assertThat(run("bank", "office", "tally roster inspect roster.json" + shown)
                        .succeeded()
                        .out())
                .isEqualTo(others);
        assertThat(run("bank", "office", "tally roster inspect rerouted.json" + shown)
                        .succeeded()
                        .out())
                .isNotEqualTo(others);
    }

    @Test
    void aRosterCannotBeCombinedOrRunWithoutEverySignature() throws IOException {
        run(VOLUNTEER, "office", "tally roster combine draft.json {customs,bank,port,port}.signature --out short.json")
                .failedSaying("Still missing: line.");

        Result node = run(
                "port",
                "node",
                "sed s,roster.json,../office/draft.json, node.json > early.json; tally node early.json");
        assertThat(node.failedSaying("has not been signed by").exitCode()).isEqualTo(2);
    }

    @Test
    void aConfigurationCanBeCheckedWhileItsNodeRuns() throws IOException {
        assertThat(run("line", "node", "tally node --check node.json")
                        .succeeded()
                        .out())
                .contains("line, group 0", "signed by all 4");
        run("line", "node", "sed 's/\"data\":/\"date\": 1, &/' node.json > typo.json; tally node --check typo.json")
                .failedSaying("\"date\" is not a setting");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aFifthMemberJoinsAndAFounderLeavesByTheirGuides() throws IOException {
        variablesOf(NEWCOMER).put("FINGERPRINT", variablesOf(VOLUNTEER).get("FINGERPRINT"));
        for (DeployGuide.Block block : DeployGuide.blocks("members.md")) {
            follow(block);
        }

        // This app has only the founding roster.
        String again = """
                export TALLY_PROFILE=trade-finance.profile
                echo "Release container 4712" | tally publish releases --receipts later
                tally verify later/*.receipt receipts/*.receipt --roster roster.json
                tally status""";
        assertThat(run(VOLUNTEER, "app", again).succeeded().err())
                .contains("5 of 5 members can vote, and publishing needs 4. It bears 1 further fault.");

        // The founder does not agree, so it takes all the others.
        variablesOf(VOLUNTEER).put("LEAVER", "bank");
        enough = List.of("port", "line", NEWCOMER);
        try (TallyProcess leaver = nodes.remove(MEMBERS.indexOf("bank"))) {
            for (DeployGuide.Block block : DeployGuide.blocks("leaving.md")) {
                follow(block);
            }
            leaver.finish().failedSaying("bank has left the exchange");
        }
        assertThat(run(VOLUNTEER, "app", again.replace("later", "afterwards"))
                        .succeeded()
                        .err())
                .contains("4 of 4 members can vote, and publishing needs 3. It bears 1 further fault.");
        run(VOLUNTEER, "office", "tally propose leave port --authority authority.key --roster roster.json")
                .failedSaying("at least 4 members", "tally propose seat");
    }

    @Test
    void systemdAcceptsTheUnit() throws IOException {
        assumeTrue(run("bank", "node", "command -v systemd-analyze").exitCode() == 0, "there is no systemd here");
        String verify = """
                sed "s,/opt/tallystick,$(cd ../../tallystick && pwd)," ../../tallystick/deploy/tallystick@.service > tallystick@.service
                systemd-analyze verify ./tallystick@.service""";

        assertThat(run("bank", "node", verify).succeeded().err()).doesNotContain("tallystick");
    }
}
