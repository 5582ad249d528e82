"""Starts Apache Kafka or a gateway on loopback, and a relay that can hold back what is sent to either."""
import contextlib, os, re, signal, socket, subprocess, threading, time

# A broker advertises this host, so its clients come through a relay there. kafkajs's cases bring their own.
RELAY_HOST = "127.0.0.2"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def until(what, condition, seconds=240):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Waited {seconds} s in vain until {what}.")
        time.sleep(0.2)


@contextlib.contextmanager
def running(command, log, ready=""):
    with open(log, "w") as output:
        process = subprocess.Popen([str(word) for word in command], stdout=output, stderr=subprocess.STDOUT, start_new_session=True)
    try:
        until(f"{log} said {ready!r}", lambda: ready in log.read_text() or process.poll() is not None)
        if process.poll() is not None:
            raise RuntimeError(f"A program ended at its start. See {log}.")
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@contextlib.contextmanager
def frozen(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class Relay:
    """Passes connections on from RELAY_HOST to the same port of 127.0.0.1."""

    def __init__(self, port):
        self.port = port

    def __enter__(self):
        self.server = socket.create_server((RELAY_HOST, self.port))
        self.gate_of_new = self.open_gate()
        threading.Thread(target=self.accept, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()

    @staticmethod
    def open_gate():
        gate = threading.Event()
        gate.set()
        return gate

    @contextlib.contextmanager
    def holding(self):
        """What is sent on the present connections arrives only afterwards, also if its sender has hung up."""
        held, self.gate_of_new = self.gate_of_new, self.open_gate()
        held.clear()
        try:
            yield
        finally:
            held.set()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.server.accept()
                broker = socket.create_connection(("127.0.0.1", self.port))
                for source, sink in ((client, broker), (broker, client)):
                    threading.Thread(target=self.copy, args=(source, sink, self.gate_of_new), daemon=True).start()

    @staticmethod
    def copy(source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                gate.wait()
                sink.sendall(data)
        time.sleep(3)  # The end of a connection is held up like its data.
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def java(folder, *arguments):
    return [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx768m", "-cp", (folder / "kafka.classpath").read_text(), *arguments]


@contextlib.contextmanager
def kafka(folder, port, controller_port, advertised="127.0.0.1", is_controller=True):
    """Gives the ID of its process."""
    name = folder / f"kafka-{port}"
    controller = f"127.0.0.1:{controller_port}"
    settings = name.with_suffix(".properties")
    settings.write_text(f"""
        process.roles={"broker,controller" if is_controller else "broker"}
        node.id={1 if is_controller else 2}
        controller.quorum.voters=1@{controller}
        listeners=PLAINTEXT://127.0.0.1:{port}{f",CONTROLLER://{controller}" if is_controller else ""}
        advertised.listeners=PLAINTEXT://{advertised}:{port}
        controller.listener.names=CONTROLLER
        log.dirs={name}
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=4
        group.initial.rebalance.delay.ms=300
        """)
    subprocess.run(java(folder, "kafka.tools.StorageTool", "format", "-t", "A" * 21 + "w", "-c", settings), check=True, capture_output=True)
    with running(java(folder, "kafka.Kafka", settings), name.with_suffix(".log"), "Kafka Server started") as process:
        yield process.pid


class Exchange:
    def __init__(self, profile, node_pids, gateway_pid):
        self.profile, self.node_pids, self.gateway_pid = profile, node_pids, gateway_pid

    def tally(self, *arguments):
        subprocess.run(["./tally", *arguments, "--profile", self.profile], check=True, capture_output=True)


@contextlib.contextmanager
def gateway(folder, port):
    home, log = folder / "exchange", folder / "dev.log"
    profile = home / "client.profile"
    dev = ["./tally", "dev", "--members", 4, "--kafka-port", free_port(), "--dir", home, "--disk", "64GiB"]
    serve = ["./tally", "gateway", "--profile", profile, "--port", port, "--advertise", RELAY_HOST]
    with running(dev, log, "\nready"), running(serve, folder / "gateway.log", "ready:") as process:
        yield Exchange(profile, [int(pid) for pid in re.findall(r"  pid (\d+)", log.read_text())], process.pid)
