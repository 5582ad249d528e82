package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Subscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.config.ClientProfile;
import org.tallystick.faults.ExchangePlan;
import org.tallystick.faults.FaultyExchange;
import org.tallystick.gateway.wire.Users;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.log.Retention;
import org.tallystick.node.local.FreePorts;

/** Seven nodes, a gateway process in front of them, and a native client with the same credential. */
final class GatewayRig implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final List<String> NODE_OPTIONS =
            List.of("-Xms256m", "-Xmn128m", "-Xmx768m", "-XX:TieredStopAtLevel=1");

    final Path folder;
    final FaultyExchange exchange;
    final Path profile;
    final TallyClient client;
    final int port;
    private final AtomicInteger names = new AtomicInteger();
    private TallyProcess gateway;

    GatewayRig(Path folder) throws IOException, InterruptedException {
        this(
                folder,
                FaultyExchange.start(
                        ExchangePlan.of(folder.resolve("exchange"), 7).withJvmOptions(NODE_OPTIONS)));
    }

    /** Much cheaper, for a test that begins no fault on a node. The gateway is still a process. */
    static GatewayRig withNodesInThisJvm(Path folder) {
        return new GatewayRig(folder, FaultyExchange.startInThisJvm(folder.resolve("exchange"), 7));
    }

    private GatewayRig(Path folder, FaultyExchange exchange) {
        this.folder = folder;
        this.exchange = exchange;
        profile = newProfile(0, "kafka-app");
        client = TallyClient.connect(profile, ClientOptions.DEFAULT.withRequestTimeout(PATIENCE));
        port = freePort();
        gateway = startGateway();
    }

    /** Below the range from which the system picks, so that it stays free while the gateway is down. */
    static int freePort() {
        return FreePorts.next().port();
    }

    Path newProfile(int member, String app) {
        Path file = folder.resolve(app + ".profile");
        ClientProfile.issue(exchange.roster(), member, exchange.authority(member), app)
                .write(file, exchange.folder().rosterFile());
        return file;
    }

    private TallyProcess startGateway() {
        return startGateway(port, profile).awaitOutput("ready:");
    }

    /** A further gateway, for an app that the test has made. */
    TallyProcess startGateway(int itsPort, Path app, String... options) {
        return tally(
                ("gateway --common-topics * --port " + itsPort + " --profile " + app + " " + String.join(" ", options))
                        .strip());
    }

    /** A gateway with TLS, whose users are in the file {@code users}. */
    TallyProcess startGatewayWithPasswords(int itsPort) {
        return startGatewayWithPasswords(itsPort, "--common-topics *");
    }

    TallyProcess startGatewayWithPasswords(int itsPort, String options) {
        if (!Files.exists(folder.resolve("cert.pem"))) {
            makeCertificate("cert.pem", "key.pem");
        }
        return tally("gateway " + options
                        + " --advertise localhost --users users --certificate cert.pem --key key.pem --port " + itsPort)
                .awaitOutput("ready:");
    }

    void makeCertificate(String file, String keyFile) {
        String command =
                "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout " + keyFile + " -out " + file;
        TallyProcess.start(folder, Map.of(), List.of(command.split(" ")))
                .finish()
                .succeeded();
    }

    /** It trusts only the certificate that {@code cert.pem} holds now. */
    RawKafkaClient connectOverTls(int itsPort, String fromAddress) throws IOException, GeneralSecurityException {
        var trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        try (InputStream pem = Files.newInputStream(folder.resolve("cert.pem"))) {
            trusted.setCertificateEntry(
                    "gateway", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        var tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        Socket socket =
                tls.getSocketFactory().createSocket("127.0.0.1", itsPort, InetAddress.getByName(fromAddress), 0);
        socket.setTcpNoDelay(true);
        return new RawKafkaClient(socket);
    }

    /** With an app of the same name, and the password "secret". */
    void addUser(String name) throws IOException {
        new Users(folder.resolve("users")).set(name, "secret", newProfile(0, name));
    }

    /** Settings for a client of {@link #startGatewayWithPasswords}. */
    String[] loginAs(String user, int itsPort, String... more) {
        return Stream.concat(
                        Stream.of(
                                "bootstrap.servers=localhost:" + itsPort,
                                "security.protocol=SASL_SSL",
                                "sasl.mechanism=PLAIN",
                                "ssl.truststore.type=PEM",
                                "ssl.truststore.location=" + folder.resolve("cert.pem"),
                                "sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="
                                        + user + " password=secret;"),
                        Stream.of(more))
                .toArray(String[]::new);
    }

    /** SIGKILL, and then a new process. It has no files, so this is the loss of its disk too. */
    void killAndRestartGateway() {
        gateway.close();
        gateway = startGateway();
    }

    String gatewayLog() {
        return gateway.errorOutput();
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    TallyProcess tally(String arguments) {
        return TallyProcess.tally(
                folder,
                Map.of("TALLY_NO_BUILD", "1", "TALLY_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1"),
                arguments);
    }

    /** A new name each time. */
    String name(String stem) {
        return stem + "-" + names.incrementAndGet();
    }

    String topic(int partitions) {
        String name = name("orders");
        client.createTopic(name, partitions, Access.OPEN).join();
        return name;
    }

    /** Member 0's apps may publish to it, and nobody may read it. */
    String writeOnlyTopic(Retention retention) {
        String member = exchange.roster().memberName(0);
        String topic = name(member + ".letterbox");
        client.createTopic(new CreateTopic(topic, 1, retention, false, 1, new Access(AppSet.of(member), AppSet.NOBODY)))
                .join();
        return topic;
    }

    Properties settings(String... pairs) {
        var settings = new Properties();
        settings.put("bootstrap.servers", address());
        for (String pair : pairs) {
            settings.put(pair.substring(0, pair.indexOf('=')), pair.substring(pair.indexOf('=') + 1));
        }
        return settings;
    }

    KafkaProducer<String, String> producer(String... pairs) {
        return new KafkaProducer<>(settings(pairs), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> consumer(String... pairs) {
        return new KafkaConsumer<>(settings(pairs), new StringDeserializer(), new StringDeserializer());
    }

    KafkaConsumer<String, byte[]> consumerOfBytes(String... pairs) {
        return new KafkaConsumer<>(settings(pairs), new StringDeserializer(), new ByteArrayDeserializer());
    }

    void produce(String topic, int from, int to) {
        try (var producer = producer()) {
            IntStream.range(from, to)
                    .forEach(n -> producer.send(new ProducerRecord<>(topic, "key " + n, "message " + n)));
        }
    }

    static <V> List<ConsumerRecord<String, V>> poll(KafkaConsumer<String, V> consumer, int count) {
        var records = new ArrayList<ConsumerRecord<String, V>>();
        until("the consumer had " + count + " records", () -> {
            consumer.poll(Duration.ofMillis(50)).forEach(records::add);
            return records.size() >= count;
        });
        return records;
    }

    /** All that the topic holds, as the native client verifies it, by partition and offset. */
    List<Message> log(String topic) {
        return log(client, topic);
    }

    static List<Message> log(TallyClient client, String topic) {
        long count = IntStream.range(0, client.topic(topic).join().partitionCount())
                .mapToLong(index -> client.span(new TopicPartition(topic, index))
                        .join()
                        .end()
                        .nextOffset())
                .sum();
        var messages = new ArrayList<Message>();
        try (Subscriber subscriber = client.newSubscriber()) {
            subscriber.subscribe(topic, Start.beginning());
            until("the log was read", () -> {
                messages.addAll(subscriber.poll(Duration.ofMillis(50)));
                return messages.size() >= count;
            });
        }
        messages.sort(Comparator.comparingInt(Message::partition));
        return messages;
    }

    /** In partition 0. A span shows the member that is furthest, while the gateway may be using one that still has the records. */
    void awaitTrimmedByAll(String topic, long upToOffset) {
        var partition = new TopicPartition(topic, 0);
        for (int member = 0; member < exchange.roster().members().size(); member++) {
            try (TallyClient its = TallyClient.connect(
                    profile, ClientOptions.DEFAULT.withRequestTimeout(PATIENCE).withOnlyMember(member))) {
                until(
                        "member " + member + " had trimmed",
                        () -> its.span(partition).join().start().nextOffset() == upToOffset);
            }
        }
    }

    static List<String> messages(int from, int to) {
        return IntStream.range(from, to).mapToObj(n -> "message " + n).toList();
    }

    /** The condition does its own waiting. */
    static void until(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted())
                    .as("the test's time ran out, waiting until %s", what)
                    .isFalse();
            assertThat(System.nanoTime() - deadline)
                    .as("waiting until %s", what)
                    .isNegative();
        }
    }

    /** Runs one of the scripts that fetch a tool, and returns the folder. */
    String fetch(String script, String name) {
        return TallyProcess.start(
                        folder,
                        Map.of(),
                        List.of(
                                TallyProcess.ROOT
                                        .resolve("tools/setup")
                                        .resolve(script)
                                        .toString(),
                                name))
                .finish()
                .succeeded()
                .out()
                .strip();
    }

    TallyProcess kcat(String arguments) {
        String home = fetch("debian-package", "kcat");
        return TallyProcess.start(
                folder,
                Map.of("LD_LIBRARY_PATH", home + "/usr/lib/x86_64-linux-gnu:" + home + "/usr/lib/aarch64-linux-gnu"),
                List.of((home + "/usr/bin/kcat -b " + address() + " " + arguments).split(" ")));
    }

    /** Runs one of the kafkajs scripts. */
    TallyProcess kafkajs(String script, String... arguments) {
        var command = new ArrayList<>(List.of(
                "node",
                TallyProcess.ROOT
                        .resolve("testing/acceptance/src/test/resources/kafka")
                        .resolve(script)
                        .toString()));
        command.addAll(List.of(arguments));
        return TallyProcess.start(folder, Map.of("NODE_PATH", fetch("npm-package", "kafkajs@2.2.4")), command);
    }

    static double retriesOf(KafkaProducer<?, ?> producer) {
        return producer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("record-retry-total"))
                .mapToDouble(metric -> (double) metric.metricValue())
                .max()
                .orElseThrow();
    }

    /** One of Kafka's own command-line tools. */
    TallyProcess kafkaTool(String name, String arguments) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "org.apache.kafka.tools." + name));
        command.addAll(List.of(arguments.split(" ")));
        return TallyProcess.start(folder, Map.of(), command);
    }

    @Override
    public void close() {
        try (exchange;
                client) {
            gateway.close();
            System.out.println(gatewayLog());
            assertThat(exchange.unexpectedExits()).isEmpty();
        }
    }

    /** The first member can have encrypted topics after that. */
    void announceKey() {
        announceKey(0);
    }

    void announceKey(int member) {
        tally("keys announce --authority exchange/" + exchange.roster().memberName(member) + "/authority.key --roster "
                        + exchange.folder().rosterFile())
                .finish()
                .succeeded();
    }
}
