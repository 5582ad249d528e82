"""One mechanism in each story, such as cold history, with faults of its own amid those of `wander`."""
import contextlib, json, re, shutil, signal, subprocess, threading, urllib.request
from pathlib import Path
from time import sleep
from typing import Any, Callable, Sequence
from operators import await_acks, await_line, calm, lines, read_lines
from rig import Rig, Verdict, ALL, F, QUORUM, now, replace
from scenarios import LIES, pick, with_liars
from wander import STEPS, WITH_LIES, Clerk

KAFKA_PARTITIONS = 8
TOPICS = [("kafka", KAFKA_PARTITIONS, 0), ("long0", 8, 0), ("long1", 1, 0), ("middle", 2, 90), ("short", 4, 15)]
PARTITIONS = sum(count for _, count, _ in TOPICS)
COMMON_STEPS = ["crash", "split", "disk", "torn", "beyond"]
RECOVERIES = ("beyond", "muddle")
LYING_STEPS = (*WITH_LIES, "rot", "bucket", "handover", "doze", "orphan", "topple", "quit", "nap")
STAMP = "StampOfTheMainLoad"


def holds(folder: Path, stamp: str) -> bool:
    return subprocess.run(["grep", "-rqsaF", stamp, folder], env={"LC_ALL": "C"}).returncode == 0


def provoked(rig: Rig, what: str, times: float) -> None:
    rig.faults[what] = int(times)
    if not times:
        rig.violation("NOT_PROVOKED", f"there were no {what}")


class Feature:
    """It is made before the nodes start, and brings topics and steps of its own."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.topics: list[tuple[str, int, int]] = []
        self.steps: dict[str, Callable[[], object]] = {}
        self.lying_steps: Sequence[str] = ()
        self.company: Sequence[Feature] = ()  # All those of the story.

    def begin(self) -> None:
        """The topics exist."""

    def recovered(self) -> None:
        """A recovery has been recorded."""

    def finish(self) -> None:
        """The faults are over, and the load still runs."""


class ColdHistory(Feature):
    """Each node has a folder as its store, and keeps 5 s on its disk. Ballast fills the journal, so that files are really freed."""

    EARLY = "StampOfTheFirstSeconds"

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.topics = [("longest", 2, 0), ("ballast", 2, 5)]
        self.steps = {"unmount": self.unmount, "rot": self.rot, "bucket": self.bucket, "site": self.site}
        self.unlucky = pick(rig, F, rig.honest())
        for m, folder in enumerate(rig.folders):
            (folder / "cold").mkdir()
            (folder / "cold.key").touch(0o600)
            (folder / "cold.key").write_text(rig.random.randbytes(32).hex())
            small = dict(keepSeconds=5, uploadSeconds=2, segmentKib=64, auditSeconds=10, cacheMib=8)
            rig.configure(m, cold=dict(folder=str(folder / "cold"), seal=str(folder / "cold.key"), **small))

    def begin(self) -> None:
        rig = self.rig
        rig.rate(ballast=800, early=400)
        rig.client("ballast", "publish", who=200, topics="ballast", rate="ballast", size=10_000)
        rig.client("early", "publish", who=210, count=2, topics="longest", rate="early", stamp=self.EARLY, patient=1)
        for _ in range(60):
            if sum(rig.ends("longest")) < 2500:
                sleep(1)
        rig.rate(early=0)
        rig.client("later", "publish", who=220, count=2, topics="longest", rate="side", timed=1, patient=1)
        sleep(30)
        rig.rate(ballast=300)

    def unmount(self) -> None:
        """So many stores are away that publishing would halt if votes waited for them."""
        rig = self.rig
        with rig.fault("stores-away", members := pick(rig, F + 1)):
            for m in members:
                (rig.folders[m] / "cold").rename(rig.folders[m] / "unmounted")
            sleep(10)
            await_acks(rig, PARTITIONS)
            for m in members:
                (rig.folders[m] / "unmounted").rename(rig.folders[m] / "cold")

    def rot(self) -> None:
        """A tenth of the objects are altered, cut short, deleted or replaced by others. A restart then empties the caches."""
        rig = self.rig
        rig.spoiled_stores.update(self.unlucky)
        for m in self.unlucky:
            objects = sorted((rig.folders[m] / "cold").glob("*/*/[0-9a-f]*/[!.]*"))
            for file in rig.random.sample(objects, len(objects) // 10):
                with contextlib.suppress(FileNotFoundError):  # It has just expired.
                    sound, how = file.read_bytes(), rig.random.choice(["flipped", "cut", "deleted", "swapped"])
                    at = rig.random.randrange(len(sound))
                    if how == "deleted":
                        file.unlink()
                    elif how == "swapped":
                        file.write_bytes(rig.random.choice(objects).read_bytes())
                    else:
                        file.write_bytes(sound[:at] + (bytes([sound[at] ^ 1]) + sound[at + 1 :]) * (how == "flipped"))
                    rig.faults[f"objects {how}"] += 1
        sleep(3)
        rig.crash(self.unlucky, 1)

    def empty_store(self, m: int) -> None:
        store = self.rig.folders[m] / "cold"
        self.rig.spoiled_stores.add(m)
        for folder in list(store.iterdir()):
            shutil.rmtree(folder.rename(store.with_name("lost")))

    def bucket(self) -> None:
        """A running node's whole store is lost."""
        with self.rig.fault("store-lost", m := self.unlucky[0]):
            self.empty_store(m)
            sleep(5)

    def site(self) -> None:
        """A member loses its disk and its store together."""
        rig = self.rig
        with rig.fault("site-lost", m := self.unlucky[-1]):
            rig.kill([m])
            rig.spoil(m, "empty")
            self.empty_store(m)
            rig.start([m])

    def finish(self) -> None:
        """Some member's disk must lack the first messages, so that the read of that member alone shows its store."""
        rig = self.rig
        lacking = [m for m in rig.honest() if not holds(rig.folders[m] / "data", self.EARLY)]
        provoked(
            rig,
            "members with the first messages only in the store",
            sum(holds(rig.folders[m] / "cold", self.EARLY) for m in lacking),
        )
        rounds = (rig.dir / "metrics.jsonl").read_text().splitlines()[:-1]
        seen = [node for line in rounds for node in json.loads(line)[1]]
        due = ["released_bytes", "expired_segments"]
        due += ["failures"] * bool(rig.faults["stores-away"]) + ["faults"] * bool(
            rig.faults["objects flipped"] or rig.faults["store-lost"]
        )
        for name in due:
            provoked(rig, f"cold {name}", max(node.get(f"cold_{name}_total", 0) for node in seen))


class Growth(Feature):
    """One member keeps growing its topic through all faults, and a quorum grows Kafka's."""

    MOST = 96

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.topic, self.done = f"{rig.names[0]}.growing", threading.Event()
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.topics = [(self.topic, self.MOST, 0)]
        self.steps = {"widen": self.widen}
        self.counts: dict[str, int] = {}
        self.confirm(self.topic, 2)
        self.confirm("kafka", KAFKA_PARTITIONS // 2)

    def confirm(self, topic: str, count: int) -> None:
        """Publishers name the new partitions from now on."""
        self.counts[topic] = count
        replace(self.rig.dir / f"partitions-{topic}", str(count))

    def begin(self) -> None:
        for name, who, keyed in (("keyed", 300, 1), ("placed", 310, 0)):
            self.rig.client(
                name,
                "publish",
                who=who,
                count=3,
                width=self.MOST,
                app="app0",
                topics=self.topic,
                rate="side",
                keyed=keyed,
                timed=1,
                patient=1,
            )
        self.thread.start()

    def work(self) -> None:
        while not self.done.wait(6) and (count := self.counts[self.topic] + 2) <= self.MOST:
            if self.rig.tally("topic", "grow", self.topic, "--partitions", count)[0]:
                self.rig.faults["growths interrupted"] += 1
            else:
                self.confirm(self.topic, count)

    def widen(self) -> None:
        """A member then restores a backup from before the growth, while all lose their power."""
        rig = self.rig
        rig.snapshot(m := rig.random.choice(rig.honest()))
        sleep(3)
        rig.decide(pick(rig, QUORUM), "partitions", "kafka", "--partitions", KAFKA_PARTITIONS)
        self.confirm("kafka", KAFKA_PARTITIONS)
        sleep(rig.random.uniform(0, 3))
        rig.bad_disks({m: "old"}, with_all=True)

    def finish(self) -> None:
        self.done.set()
        self.thread.join()
        count = min(self.counts[self.topic] + 2, self.MOST)
        provoked(self.rig, "growths", self.counts[self.topic] // 2 - 1)
        self.rig.must("topic", "grow", self.topic, "--partitions", count)
        self.confirm(self.topic, count)
        self.rig.mark("grown-to", count)


class Sharing(Growth):
    """Three commands read the growing topic, which is encrypted, as one group. Together they must print every message."""

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        (rig.dir / f"readers-{self.topic}").write_text(",".join(rig.names))
        self.steps = {"quit": self.quit, "nap": self.nap}
        self.sharers: list[str] = []

    def join(self) -> None:
        self.rig.faults["sharers"] += 1
        self.sharers.append(name := f"sharer.{self.rig.faults['sharers']}")
        options = ("--group", "sharers", "--share", "--from-beginning", "--json", *self.rig.as_app("app3"))
        self.rig.background(name, "subscribe", self.topic, *options, heap="512m")

    def begin(self) -> None:
        super().begin()
        for _ in range(3):
            self.join()

    def recovered(self) -> None:
        rig = self.rig
        rig.must("topic", "readers", self.topic, ",".join(rig.names), *rig.authority(0), "--timeout", 90)

    def quit(self) -> None:
        """One is killed, and all nodes lose their power about when its partitions move."""
        rig = self.rig
        rig.kill_client(self.sharers.pop(0))
        self.join()
        sleep(rig.random.uniform(8, 14))
        rig.crash(ALL, 1)

    def nap(self) -> None:
        """One wakes after the others have taken its partitions."""
        with self.rig.fault("sharer-frozen", name := self.sharers[0]):
            self.rig.clients[name].send_signal(signal.SIGSTOP)
            sleep(2)
            self.expect_all()
            self.rig.clients[name].send_signal(signal.SIGCONT)

    def expect_all(self) -> None:
        rig = self.rig
        due = {(p, offset) for p, end in enumerate(rig.ends(self.topic)) for offset in range(end)}
        provoked(rig, "messages for the group", len(due))
        deadline = now() + 60
        while due and now() < deadline:
            sleep(2)
            for log in rig.dir.glob("sharer.*.log"):
                places = re.findall(r'"partition":(\d+),"offset":(\d+),', log.read_text(errors="replace"))
                due -= {(int(p), int(offset)) for p, offset in places}
        rig.expect("C30", not due, f"after 60 s the group lacks {len(due)} messages, such as {sorted(due)[:5]}")

    def finish(self) -> None:
        super().finish()
        sleep(5)
        self.expect_all()
        for name in self.sharers:
            self.rig.expect("C30", self.rig.clients[name].poll() is None, f"{name} has ended")


class Encryption(Feature):
    """The main load and Kafka's are encrypted, and get new keys. Another topic loses a reader and gains one."""

    CONTROL = "StampOfAPlainTopic"

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.steps = {"readers": self.readers}
        self.topic, self.everyone, self.published = f"{rig.names[0]}.payments", ",".join(rig.names), ""
        self.reader, self.outsider = 1, 2
        for name, _, _ in TOPICS:
            (rig.dir / f"readers-{name}").write_text(self.everyone)

    def pair(self) -> str:
        return f"{self.rig.names[0]},{self.rig.names[self.reader]}"

    def begin(self) -> None:
        rig = self.rig
        rig.must(
            "credential",
            "issue",
            "blind",
            "--no-member-secret",
            *rig.authority(0),
            "--out",
            rig.exchange / "blind.profile",
        )
        rig.must("topic", "create", self.topic, "--encrypted", "--readers", self.pair())
        self.pay()

    def pay(self) -> None:
        text = lines(f"{STAMP}_{len(self.published)}", 3)
        self.rig.must("publish", self.topic, stdin=text)
        self.published += text

    def new_keys(self) -> None:
        rig = self.rig
        for topic, readers in [*((name, self.everyone) for name, _, _ in TOPICS), (self.topic, self.pair())]:
            rig.must("topic", "readers", topic, readers, *rig.authority(0), "--timeout", 90)
            rig.faults["topic keys"] += 1
        self.pay()

    def readers(self) -> None:
        """A member then restores a backup from before the new keys, while all lose their power."""
        rig = self.rig
        rig.snapshot(m := rig.random.choice(rig.honest()))
        self.reader, self.outsider = self.outsider, self.reader
        self.new_keys()
        rig.bad_disks({m: "old"}, with_all=True)

    def recovered(self) -> None:
        self.new_keys()

    def finish(self) -> None:
        rig = self.rig
        self.pay()
        read = read_lines(rig, self.topic, "--from-beginning", "--idle", 3, *rig.as_app(f"app{self.reader}"))
        rig.expect("X3", read == self.published, read)
        for promise, app in (("X3", f"app{self.outsider}"), ("X4", "blind")):
            code, text = rig.tally("subscribe", self.topic, "--from-beginning", "--idle", 20, *rig.as_app(app))
            rig.expect(promise, code > 0 and STAMP not in text, f"code {code}: {text}")
        rig.refuses("X4", "key|secret", "publish", self.topic, *rig.as_app("blind"), stdin=lines(STAMP, 1))
        rig.must("receipt", self.topic, "--offset", 1, "--out", "sealed.receipt")
        rig.expect("X5", STAMP not in (text := rig.must("verify", "sealed.receipt", "--roster", rig.roster)), text)
        rig.must("open", "sealed.receipt", "--out", "opened.receipt")
        text = rig.must("verify", "opened.receipt", "--roster", rig.roster)
        rig.expect("X5", self.published.splitlines()[1] in text, text)
        rig.must("topic", "create", "control")
        rig.must("publish", "control", stdin=lines(self.CONTROL, 1))
        provoked(rig, "plain messages found on a disk", any(holds(folder, self.CONTROL) for folder in rig.folders))
        for folder in rig.folders:
            rig.expect("X1", not holds(folder, STAMP), f"{folder} holds a message in the clear")


class Gateways(Feature):
    """Three gateways, of which the one that holds the claim fails."""

    PORTS = (9092, 9093, 9094)
    ADDRESSES = ",".join(f"127.0.0.1:{port}" for port in PORTS)

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.steps = {"handover": self.handover, "doze": self.doze, "orphan": self.orphan}

    def start(self, port: int) -> None:
        options = ("--port", port, "--cluster", self.ADDRESSES, "--http", f"127.0.0.1:{port + 100}")
        self.rig.gateway(name=f"gateway.{port}", options=options)

    def begin(self) -> None:
        for port in self.PORTS:
            self.start(port)
        for port in self.PORTS:
            await_line(self.rig, f"gateway.{port}", "ready")

    def holder(self) -> int:
        for _ in range(120):
            for port in self.PORTS:
                with contextlib.suppress(OSError):
                    text = urllib.request.urlopen(f"http://127.0.0.1:{port + 100}/metrics", timeout=2).read().decode()
                    if re.search(r"^tallystick_gateway_claim_held\S* 1", text, re.M):
                        return port
            sleep(0.5)
        self.rig.violation("K20_BROKEN", "no gateway has held the claim for 60 s")
        return self.PORTS[0]

    def handover(self) -> None:
        for _ in range(3):
            with self.rig.fault("holder-killed", port := self.holder()):
                self.rig.kill_client(f"gateway.{port}")
                await_acks(self.rig, KAFKA_PARTITIONS)
                self.start(port)
            sleep(3)

    def doze(self) -> None:
        """It wakes with requests that another has served since."""
        for _ in range(2):
            with self.rig.fault("holder-frozen", port := self.holder()):
                self.rig.clients[f"gateway.{port}"].send_signal(signal.SIGSTOP)
                await_acks(self.rig, KAFKA_PARTITIONS)
                self.rig.clients[f"gateway.{port}"].send_signal(signal.SIGCONT)
            sleep(5)

    def orphan(self) -> None:
        """It dies while frozen nodes hold its batches."""
        rig, port = self.rig, self.holder()

        def kill() -> None:
            sleep(2)
            rig.kill_client(f"gateway.{port}")
            sleep(1)

        rig.freeze(pick(rig, F + 1), kill)
        await_acks(rig, KAFKA_PARTITIONS)
        self.start(port)


class Waves(Feature):
    """So many partitions are busy that leaders propose in waves, and a failed one loses its own in a joint view change."""

    CONSENSUS = "org.tallystick.consensus"
    EACH_LEADS, RATE = 60, 1200

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.topics = [("wide", self.EACH_LEADS * len(ALL), 0)]
        self.steps = {"topple": self.topple, "forget": self.forget}

    def begin(self) -> None:
        rig = self.rig
        rig.rate(wide=self.RATE)
        rig.client(
            "wide",
            "publish",
            who=400,
            count=len(ALL),
            width=self.EACH_LEADS,
            topics="wide",
            rate="wide",
            timed=1,
            patient=1,
        )
        sleep(15)
        self.see_both("at first")

    def see_both(self, when: str) -> None:
        """No metric shows either, so the calls of one honest node are counted."""
        rig = self.rig
        witness, *others = rig.random.sample(rig.honest(), len(rig.honest()))
        methods = [f"{self.CONSENSUS}.health.Waves::{name}" for name in ("begin", "join")]
        waves, leaders = rig.calls(witness, methods, lambda: sleep(5))
        rig.mark("waves", f"{waves} with {leaders} leaders in all")
        provoked(rig, f"waves of most leaders {when}", waves * (leaders > waves * len(ALL) / 2))
        methods = [f"{self.CONSENSUS}.core.Partition::{name}" for name in ("startFromHead", "startFrom")]
        led = rig.metrics(witness)
        leader = max(others, key=lambda m: led.get(f"partitions_led:{rig.names[m]}", 0))
        joint, single = rig.calls(witness, methods, lambda: rig.freeze([leader], 8))
        rig.mark("views", f"{joint} began jointly, and there were {single} tries from a leader's base")
        provoked(rig, f"views of a joint change {when}", joint * (joint >= self.EACH_LEADS / 2))

    def begin_a_view_change(self) -> None:
        """The leader stays frozen until it is killed."""
        rig = self.rig
        with rig.fault("freeze1", leader := pick(rig, 1, rig.honest()), rig.too_many(leader)):
            rig.signal(leader, signal.SIGSTOP)
            sleep(rig.random.uniform(0.1, 1.5))

    def topple(self) -> None:
        """All lose their power while a frozen leader's partitions move."""
        for _ in range(2):
            self.begin_a_view_change()
            self.rig.crash(ALL, 1)
            self.rig.await_well()
            sleep(10)

    def forget(self) -> None:
        """The same, and then one member has a backup from before those views."""
        rig = self.rig
        rig.snapshot(m := rig.random.choice(rig.honest()))
        sleep(4)
        self.begin_a_view_change()
        rig.bad_disks({m: "old"}, with_all=True)

    def finish(self) -> None:
        self.rig.await_backlog("wide", self.RATE, 60)
        sleep(15)
        self.see_both("at the end")


def journey(rig: Rig, kinds: Sequence[type[Feature]], rate: int = 200, steps: str = "", lying: int = 1) -> Verdict:
    """Takes the common steps and the features' own in a random order, or else steps=A+B+C."""
    rig.faulty = True
    if lying:
        with_liars(rig)
    features = [kind(rig) for kind in kinds]
    own = {name: step for feature in features for name, step in feature.steps.items()}
    order = steps.split("+") if steps else rig.random.sample([*COMMON_STEPS, *own], len(COMMON_STEPS) + len(own))
    rig.begin([*TOPICS, *(topic for feature in features for topic in feature.topics)])
    rig.rate(main=rate, side=rate // 4)
    rig.client("pub", "publish", who=0, count=6, topics=r"long\d|middle|short", stamp=STAMP, timed=1, patient=1)
    rig.client("sub", "subscribe", who=2000, copies=2, topics="(?!ballast).*")
    rig.client("away", "subscribe", who=8000, copies=2, away=25, topics="(?!ballast).*")
    rig.client("hop", "hop", who=7000, topics="(?!ballast).*")
    if Gateways not in kinds:
        rig.gateway()
    gateways = Gateways.ADDRESSES if Gateways in kinds else "127.0.0.1:9092"
    rig.client(
        "kafka",
        "kafka",
        "KafkaClient",
        who=3000,
        topics="kafka",
        rate="side",
        publisher=f"{rig.names[1]}/app1",
        stamp=STAMP,
        gateways=gateways,
        patient=1,
    )
    rig.client("numbered.0", "numbered", who=5000, instance=5000, topics="long0", rate="side")
    clerk = Clerk(rig, pause=60)
    for feature in features:
        feature.company = features
        feature.begin()
    await_acks(rig, KAFKA_PARTITIONS)
    for turn, step in enumerate(order):
        rig.mark("step", step)
        if turn == len(order) - 1:
            clerk.done.set()
            clerk.thread.join()
        if lying:
            lies = step in LYING_STEPS or any(step in feature.lying_steps for feature in features)
            rig.lie([rig.random.choice(["tamper", "stale"]), rig.random.choice(LIES)] if lies else [])
        if step in RECOVERIES:
            recovery(rig, step, features)
        else:
            own[step]() if step in own else STEPS[step](rig)
        rig.await_well()
        # Its successor resends the last messages, which may have gone cold or have an older key by now.
        rig.kill_client(f"numbered.{turn}")
        rig.client(f"numbered.{turn + 1}", "numbered", who=5000, instance=5000, topics="long0", rate="side")
        sleep(5)
    rig.lie([])
    for feature in features:
        feature.finish()
    clerk.finish()
    calm(rig)
    return rig.finish()


def recovery(rig: Rig, step: str, features: Sequence[Feature]) -> None:
    """Tells the checker that the guide allows NO_KEY until there are new keys."""
    rig.mark("may-fail", "NO_KEY")
    STEPS[step](rig)
    for feature in features:
        feature.recovered()
    sleep(2)
    rig.mark("must-not-fail", "NO_KEY")


def cold(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [ColdHistory], **options)


def growth(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Growth], **options)


def sharing(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Sharing], **options)


def sealed(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Encryption], **options)


def cluster(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Gateways], **options)


def waves(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Waves], **options)


def combined(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Gateways, Growth, Encryption, ColdHistory], **options)


STORIES = (cold, growth, sharing, sealed, cluster, waves, combined)
