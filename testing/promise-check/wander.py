"""Faults in a random order, while `tally` creates topics and publishes to them."""
import threading
from time import sleep
from typing import Callable
from operators import calm, change_node_key, light, lines, read_lines, record, recover, report
from rig import Rig, Verdict, ALL, most_faulty, now, quorum, together
from scenarios import LIES, Mixed, pick, with_liars


def some(rig: Rig) -> list[int]:
    return pick(rig, rig.random.choice([1, most_faulty(), most_faulty() + 1, len(ALL)]))


def one(rig: Rig) -> int:
    return rig.random.choice(rig.honest())


def next_number(rig: Rig) -> int:
    rig.faults["recovery numbers"] += 1
    return rig.faults["recovery numbers"]


def backup(rig: Rig) -> None:
    rig.snapshot(m := one(rig))
    sleep(4)
    rig.bad_disks({m: "old"})


def torn(rig: Rig) -> None:
    """The power fails for all while one rebuilds."""
    with rig.fault("torn", m := one(rig), halts=True):
        rig.kill([m])
        rig.spoil(m, "empty")
        rig.start([m])
        for _ in range(300):
            if rig.metrics(m):
                break
            sleep(0.1)
        sleep(rig.random.uniform(0, 2))
        rig.crash(ALL, 1)


def beyond(rig: Rig) -> None:
    """One member too many loses its disk."""
    with rig.fault("lost-disks", lost := pick(rig, len(ALL) - quorum() + 1), halts=True):
        rig.kill(lost)
        for m in lost:
            rig.spoil(m, "empty")
        rig.start(lost)
        rig.hold(10, no_quorum=True)
        folder = recover(rig, next_number(rig))
    record(rig, folder)


def muddle(rig: Rig) -> None:
    """Nodes report one by one under load and run on. The members give that attempt up, and recover with the next number."""
    with rig.fault("muddle", halts=True):
        number = next_number(rig)
        for m in rig.random.sample(ALL, quorum()):
            report(rig, number, [m])
            rig.start([m])
        rig.hold(8, no_quorum=True)
        folder = recover(rig, next_number(rig))
    record(rig, folder)


def mistake(rig: Rig) -> None:
    """One node reports by mistake, and starts again from an empty folder."""
    with rig.fault("mistake", m := one(rig)):
        report(rig, next_number(rig), [m])
        rig.spoil(m, "empty")
        for note in rig.folders[m].glob("*.reported"):
            note.unlink()
        rig.start([m])


STEPS: dict[str, Callable[[Rig], None]] = {
    "crash": lambda rig: rig.crash(some(rig), 3),
    "freeze": lambda rig: rig.freeze(some(rig), 6),
    "split": lambda rig: rig.split(pick(rig, rig.random.randint(1, most_faulty() + 1)), 6),
    "disk": lambda rig: rig.bad_disks({one(rig): "empty"}),
    "backup": backup,
    "rotate": lambda rig: change_node_key(rig, one(rig), on_new_machine=False),
    "machine": lambda rig: change_node_key(rig, one(rig), on_new_machine=True),
    "torn": torn,
    "beyond": beyond,
    "muddle": muddle,
    "mistake": mistake,
}
# A member that loses its disk is faulty too, so in the other steps the liars rest.
WITH_LIES = ("crash", "freeze", "split", "rotate", "muddle")


class Clerk:
    """Creates a topic and publishes to it, again and again. At the end each is read, exported, audited and verified."""

    def __init__(self, rig: Rig, pause: int = 20) -> None:
        self.rig, self.pause, self.done = rig, pause, threading.Event()
        self.codes: dict[str, int] = {}
        self.covered_at = 0.0
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.thread.start()

    def work(self) -> None:
        while not self.done.wait(self.pause if self.codes else 0):
            topic = f"clerk{len(self.codes)}"
            if not self.rig.tally("topic", "create", topic)[0]:
                self.codes[topic] = self.rig.tally("publish", topic, "--receipts", topic, stdin=lines(topic, 20))[0]
                self.covered_at = now() + 75  # `tally anchor` needs a checkpoint, which is due after a minute.

    def finish(self) -> None:
        self.done.set()
        self.thread.join()
        rig = self.rig
        rig.expect("O15", 0 in self.codes.values(), "no `tally publish` succeeded")
        sleep(max(0.0, self.covered_at - now()))
        together(self.check, self.codes)

    def check(self, topic: str) -> None:
        rig, code = self.rig, self.codes[topic]
        read = read_lines(rig, topic, "--from-beginning", "--idle", 2)
        rig.expect("O15", lines(topic, 20).startswith(read) if code else read == lines(topic, 20), read)
        if not code:
            rig.must("anchor", *(rig.dir / topic).iterdir())
            rig.must("verify", topic, "--roster", rig.roster)
            rig.must("export", topic, "--out", f"{topic}.export")
            rig.must("audit", f"{topic}.export", "--roster", rig.roster)


def wander(rig: Rig, rate: int = 200, steps: str = "", mixed: int = 1, lying: int = 0) -> Verdict:
    """Takes every step once, or else steps=A+B+C. With mixed=0 only the library's publishers and subscribers run."""
    rig.faulty = True
    if lying:
        with_liars(rig)
    load = Mixed(rig, rate) if mixed else None
    if not load:
        light(rig, rate)
    clerk = Clerk(rig)
    for step in steps.split("+") if steps else rig.random.sample(list(STEPS), len(STEPS)):
        rig.mark("step", step)
        if lying:
            rig.lie(["tamper", rig.random.choice(LIES)] if step in WITH_LIES else [])
        STEPS[step](rig)
        rig.await_well()
        sleep(5)
    clerk.finish()
    if load:
        return load.finish()
    calm(rig)
    return rig.finish()


STORIES = (wander,)
