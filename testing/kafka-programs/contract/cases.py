"""The cases of tools/kafka-contract, mostly with librdkafka. Its arguments are a folder, `kafka` or `gateway`, and the cases."""
import contextlib, pathlib, subprocess, sys, time
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic
from kafka import KafkaProducer
from brokers import RELAY_HOST, Relay, free_port, frozen, gateway, java, kafka, running, until

FOLDER, TARGET, *NAMES = pathlib.Path(sys.argv[1]), *sys.argv[2:]
PORT = free_port()
ADDRESS = f"{RELAY_HOST}:{PORT}"


def settings(address=ADDRESS, **more):
    return {"bootstrap.servers": address, "log_level": 0, **{name.replace("_", "."): value for name, value in more.items()}}


def partitions_of(topic, address=ADDRESS):
    found = AdminClient(settings(address)).list_topics(timeout=30).topics.get(topic)
    return len(found.partitions) if found else 0


def create(topic, partitions=1, address=ADDRESS):
    admin = AdminClient(settings(address))
    admin.create_topics([NewTopic(topic, partitions, 1)])[topic].result(60)
    until(f"{topic} was listed", lambda: partitions_of(topic, address) == partitions)


def send(producer, topic, values):
    """Returns each record's partition, or its error."""
    outcomes = []
    for value in values:
        producer.produce(topic, value, "key-1", on_delivery=lambda error, sent: outcomes.append(error.name() if error else sent.partition()))
    producer.flush(120)
    return outcomes


def take(consumer, seconds):
    return [record.value().decode() for record in consumer.consume(10_000, seconds) if not record.error()]


def log_of(topic):
    with contextlib.closing(Consumer(settings(group_id="judge", enable_auto_commit=False))) as reader:
        _, end = reader.get_watermark_offsets(TopicPartition(topic, 0), 60)
        reader.assign([TopicPartition(topic, 0, 0)])
        values = []
        until(f"{topic} was read", lambda: values.extend(take(reader, 0.5)) or len(values) >= end)
        return values


@contextlib.contextmanager
def member(topic, **more):
    with contextlib.closing(Consumer(settings(group_id=topic, **more))) as consumer:
        assignments, values = [], []
        consumer.subscribe([topic], on_assign=lambda *_: assignments.append(True))
        until("it had its partition", lambda: values.extend(take(consumer, 0.2)) or assignments)
        yield values + take(consumer, 8)


def kafkajs():
    """NEW-KAFKA-30, -31 and -91 to -93."""
    faults = "testing/acceptance/src/test/resources/kafka/faults"
    for script, *arguments in ([f"{faults}/cases.js", "plain", "dropped|late|present|deals out"], [f"{faults}/growth.js"],
                               ["testing/kafka-programs/contract/cases.js"]):
        yield from subprocess.run(["node", script, str(PORT), *arguments], check=True, stdout=subprocess.PIPE, text=True, timeout=300).stdout.splitlines()


def stopped():
    """CONN-1401."""
    with Relay(PORT):
        create("stopped")
        producer = Producer(settings())
        send(producer, "stopped", ["old"] * 5)
        with member("stopped"):
            pass
        send(producer, "stopped", ["new"] * 10)
        with member("stopped") as values:
            yield f"10 records were published while the group stood, and it got {len(values)}"


def assigned():
    """KC-3."""
    with Relay(PORT):
        create("assigned")
        send(Producer(settings()), "assigned", ["record"] * 10)
        same = {"auto_offset_reset": "earliest", "enable_auto_commit": False}
        with member("assigned", **same) as values, contextlib.closing(Consumer(settings(group_id="assigned", **same))) as other:
            other.assign([TopicPartition("assigned", 0)])
            yield f"of 10 records the member got {len(values)}, and the consumer that assigned itself {len(take(other, 8))}"


def late():
    """GW-206."""
    for topic, whose in (("late-other", "another producer's"), ("late-own", "its own")):
        with Relay(PORT) as relay:
            create(topic)
            producer = Producer(settings(message_timeout_ms=4000, socket_timeout_ms=2000, retries=0))
            until("a first record was acknowledged", lambda: send(producer, topic, ["first"]) == [0])
            with relay.holding():
                told = send(producer, topic, ["older"])
                told += send(producer if whose == "its own" else Producer(settings()), topic, ["newer"])
            time.sleep(5)
            yield f"a send and then {whose} ended as {told}, and the log has {log_of(topic)}"


def growth():
    """GW-203."""
    with Relay(PORT):
        create("growth", 2)
        running_producer = Producer(settings())
        before = send(running_producer, "growth", ["v"])
        admin = AdminClient(settings())
        admin.create_partitions([NewPartitions("growth", 17)])["growth"].result(60)
        time.sleep(20)
        yield (f"with no fault, a key went to {before} before a growth, and 20 s after it to {send(Producer(settings()), 'growth', ['v'])}"
               f" from a new producer and to {send(running_producer, 'growth', ['v'])} from the running one")
        astray, right = grow_behind_a_gateway() if TARGET == "gateway" else grow_behind_a_kafka_broker()
        yield f"20 s after a growth, a new producer at a broker that was cut off put a key in {astray}, and one after the cut in {right}"


def place_a_key(address, meanwhile=contextlib.nullcontext()):
    """With kafka-python, which goes by the first broker's answer. librdkafka may ask any that it has heard of."""
    with meanwhile:
        producer = KafkaProducer(bootstrap_servers=address, api_version=(2, 5), retries=100, enable_idempotence=False)
        sent = producer.send("missed", b"v", b"key-1")
    with contextlib.closing(producer):
        return sent.get(120).partition


def miss_a_growth(address, own_pid, other_pids, grow):
    """The broker at that address is frozen through the growth, and wakes while all that know of it are frozen."""
    create("missed", 2, address)
    with contextlib.ExitStack() as cut:
        with frozen([own_pid]):
            time.sleep(2)
            grow()
            cut.enter_context(frozen(other_pids))
        time.sleep(20)
        astray = place_a_key(address, meanwhile=cut)
    until("it knew of the growth", lambda: partitions_of("missed", address) == 17)
    time.sleep(5)
    return astray, place_a_key(address)


def grow_behind_a_gateway():
    return miss_a_growth(ADDRESS, exchange.gateway_pid, exchange.node_pids, lambda: exchange.tally("topic", "grow", "missed", "--partitions", "17"))


def grow_behind_a_kafka_broker():
    first, second, controller = free_port(), free_port(), free_port()
    with kafka(FOLDER, first, controller) as first_pid, kafka(FOLDER, second, controller, is_controller=False) as second_pid:
        return miss_a_growth(f"127.0.0.1:{second}", second_pid, [first_pid], lambda: grow_at_kafka(f"127.0.0.1:{first}"))


def grow_at_kafka(address):
    time.sleep(12)  # The controller stops listing the frozen broker, which the request could otherwise go to.
    admin = AdminClient(settings(address))
    admin.create_partitions([NewPartitions("missed", 17, [[1]] * 15)])["missed"].result(60)


def mirror():
    """CONN-1606, with the settings of the guide."""
    port, guide = free_port(), pathlib.Path("docs/guides/from-kafka.md").read_text()
    source, file = f"127.0.0.1:{port}", FOLDER / "mirror.properties"
    given = guide[guide.index("clusters = "):].split("```")[0].replace("localhost:19092", source).replace("localhost:9092,localhost:9093", ADDRESS)
    single = [f"{kind}.replication.factor = 1\n" for kind in ("config.storage", "offset.storage", "status.storage", "checkpoints.topic")]
    file.write_text(given + "replication.factor = 1\n" + "".join(single))
    command = java(FOLDER, "org.apache.kafka.connect.mirror.MirrorMaker", file)
    with kafka(FOLDER, port, free_port()), Relay(PORT):
        create("orders", 1, source)
        producer, values = Producer(settings(source)), [str(number) for number in range(400)]
        for run, sent in enumerate((values[:300], values[300:])):
            send(producer, "orders", sent)
            with running(command, FOLDER / f"mirror-{run}.log"):
                until("the last record was copied", lambda: partitions_of("customs.orders") and sent[-1] in log_of("customs.orders"))
        copies = log_of("customs.orders")
        assert list(dict.fromkeys(copies)) == values, f"Records are lost or out of order: {copies}"
        yield f"it was killed after 300 of 400 records. All were copied in order, and {len(copies) - len(values)} twice"


CASES = {case.__name__: case for case in (kafkajs, stopped, assigned, late, growth, mirror)}
if set(NAMES) - set(CASES):
    sys.exit(f"The cases are {', '.join(CASES)}.")
with gateway(FOLDER, PORT) if TARGET == "gateway" else kafka(FOLDER, PORT, free_port(), RELAY_HOST) as exchange:
    for name in NAMES or CASES:
        for line in CASES[name]():
            print(f"{name}: {line}", flush=True)
