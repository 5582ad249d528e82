"""What the members' operators and apps do by the guides, for the stories to put together."""
import re
from pathlib import Path
from time import sleep
from typing import Any, Sequence
from rig import Rig, ALL, quorum, together
from scenarios import pick

TOPICS = [("kafka", 4, 0), ("long0", 8, 0), ("long1", 1, 0), ("short", 4, 15)]


def light(rig: Rig, rate: int) -> None:
    """Starts the exchange, with the library's publishers and subscribers as its only load."""
    rig.begin(TOPICS)
    rig.rate(main=rate, side=rate // 4)
    rig.client("pub", "publish", who=0, count=6, topics="long.*|short", timed=1, patient=1)
    rig.client("sub", "subscribe", who=2000, copies=2)
    await_acks(rig, 17)


def kafka(rig: Rig, patient: bool, app: str = "app1", **options: Any) -> None:
    rig.gateway(app)
    publisher = f"{rig.names[1]}/{app}"
    rig.client(
        "kafka",
        "kafka",
        "KafkaClient",
        who=3000,
        topics="kafka",
        rate="side",
        publisher=publisher,
        patient=+patient,
        **options,
    )
    await_acks(rig, 4)


def await_acks(rig: Rig, partitions: int, seconds: int = 60) -> None:
    """Until the first few partitions have had 100 further acknowledgements."""
    before = rig.acked(partitions)
    for _ in range(2 * seconds):
        if rig.acked(partitions) >= before + 100:
            return
        sleep(0.5)
    rig.violation("P8_STALL", f"the first {partitions} partitions had under 100 acknowledgements in {seconds} s")


def await_line(rig: Rig, name: str, words: str, seconds: int = 60) -> None:
    for _ in range(2 * seconds):
        if words in (rig.dir / f"{name}.log").read_text():
            return
        sleep(0.5)
    rig.violation("LIVENESS_SILENT", f"{name} did not print '{words}' in {seconds} s")


def calm(rig: Rig) -> None:
    rig.mark("calm")
    sleep(10)


def lines(word: str, count: int) -> str:
    return "".join(f"{word} {number}\n" for number in range(count))


def read_lines(rig: Rig, *arguments: Any) -> str:
    """Those of `lines` that `tally subscribe` prints, without its notices."""
    return "".join(re.findall(r"^\w+ \d+\n", rig.must("subscribe", *arguments), re.M))


def report(rig: Rig, number: int, members: Sequence[int]) -> Path:
    """Stops these nodes, and returns the recovery's folder with their reports."""
    folder = rig.dir / f"recovery-{number}"
    folder.mkdir(exist_ok=True)
    rig.kill(members)
    together(lambda m: rig.must("recover", "report", rig.folders[m] / "node.json", folder, "--number", number), members)
    return folder


def sign(rig: Rig, folder: Path, members: Sequence[int], *options: Any) -> str:
    """A quorum of these members signs. Returns all that they were shown."""
    if rig.tally("recover", "sign", folder, *rig.authority(members[0]), *options, "--check")[0]:
        together(lambda m: rig.must("recover", "supply", rig.folders[m] / "node.json", folder), members)
    signers = pick(rig, quorum(), members)
    return "".join(together(lambda m: rig.must("recover", "sign", folder, *rig.authority(m), *options), signers))


def enact(rig: Rig, folder: Path, members: Sequence[int]) -> None:
    together(lambda m: rig.must("recover", "enact", rig.folders[m] / "node.json", folder), members)
    rig.start(members)


def recover(rig: Rig, number: int) -> Path:
    """All members take part, so nothing may be lost."""
    folder = report(rig, number, ALL)
    if "LOSS" in (plan := sign(rig, folder, ALL)):
        rig.violation("P8_RECOVERY_LOSES", plan)
    enact(rig, folder, ALL)
    return folder


def record(rig: Rig, folder: Path, members: Sequence[int] = ALL) -> None:
    rig.await_well([m for m in members if m not in rig.liars])
    rig.must("recover", "record", folder, *rig.authority(members[0]), "--timeout", 90)


def change_node_key(rig: Rig, m: int, on_new_machine: bool) -> None:
    rig.faults["node keys"] += 1
    key, node = rig.folders[m] / f"node-{rig.faults['node keys']}.key", rig.addresses[m]
    rig.must(
        "keys", "node", "--out", key, "--peer-address", node["peerAddress"], "--client-address", node["clientAddress"]
    )
    if not on_new_machine:
        rig.configure(m, nextKeys=key.name)
    others = pick(rig, quorum() - 1, [other for other in rig.honest() if other != m])
    number = rig.decide([m, *others], "node", key.with_suffix(".pub"))
    with rig.fault("new-machine" if on_new_machine else "new-keys", m, halts=True):
        if on_new_machine:
            rig.kill([m])
            rig.spoil(m, "empty")
        rig.must("roster", "enact", number, "--timeout", 90)
        rig.must("roster", "update", rig.roster)
        if on_new_machine:
            rig.configure(m, keys=key.name)
            rig.start([m])
    rig.must("roster", "status", "--wait", 120)
    rig.configure(m, keys=key.name, nextKeys=None)
    rig.await_well()
