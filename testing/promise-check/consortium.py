"""The brief's seven members with everything at once, and their upgrade from the previous release to level 5."""
import json, re, shutil
from pathlib import Path
from time import sleep
from typing import Any
from features import ColdHistory, Feature, journey, provoked
from operators import await_acks, await_line, calm, kafka, light, lines, read_lines
from releases import expect_level, start_keepers, suffer
from rig import Rig, Verdict, ALL, QUORUM, now, replace
from scenarios import pick, with_liars
from seats import CUTS, admit, dismiss, prepare

STAYERS = 3  # The load is that of the first so many members' apps.


def choose_leaver(rig: Rig) -> int:
    """Six members bear one liar, so the other must be the one that leaves."""
    (rig.dir / "apps").write_text(str(STAYERS))
    while rig.liars and max(rig.liars) < STAYERS:
        with_liars(rig)
    return max(rig.liars or ALL)


class Turnover(Feature):
    """A liar is expelled, and a newcomer is admitted, so f falls and rises. Then another member begins to lie."""

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        rig.heap = ["-Xms256m", "-Xmn192m", "-Xmx1200m"]
        self.leaver = choose_leaver(rig)
        self.steps = {"expel": self.expel, "admit": self.admit}
        self.lying_steps = list(self.steps)

    def expel(self) -> None:
        dismiss(self.rig, self.leaver, self.rig.random.choice(CUTS))

    def admit(self) -> None:
        admit(self.rig, prepare(self.rig), self.rig.random.choice(CUTS), ALL)


class Mirrors(Feature):
    """Subscribers keep returning through two mirrors. One serves a store that rots, and is killed. It needs ColdHistory."""

    PORT = 7500
    TOPICS = r"long.*|middle|kafka"

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        self.steps = {"return": self.come_back}
        self.lying_steps = list(self.steps)
        self.owners: list[int] = []

    def start(self, n: int) -> None:
        self.rig.lasting.add(f"mirror.{n}")
        self.rig.background(f"mirror.{n}", "mirror", self.rig.dir / f"mirror.{n}.json", heap="512m")

    def address(self, n: int) -> str:
        return f"{self.rig.names[self.owners[n]]}/mirror@127.0.0.1:{self.PORT + 2 * n}"

    def sent_bytes(self, n: int) -> float:
        return self.rig.scrape(f"127.0.0.1:{self.PORT + 2 * n + 1}").get("mirror_sent_bytes_total", 0)

    def begin(self) -> None:
        rig = self.rig
        unlucky = next(feature.unlucky for feature in self.company if isinstance(feature, ColdHistory))
        self.owners = [*pick(rig, 1, [m for m in rig.honest() if m not in unlucky]), unlucky[0]]
        for n, m in enumerate(self.owners):
            profile = rig.dir / f"mirror.{n}.profile"
            rig.must("credential", "issue", "mirror", *rig.authority(m), "--no-member-secret", "--out", profile)
            listen, http = (f"127.0.0.1:{self.PORT + 2 * n + i}" for i in range(2))
            store = dict(folder=str(rig.folders[m] / "cold"))
            settings = dict(profile=profile.name, listen=listen, httpListen=http, cold=store)
            replace(rig.dir / f"mirror.{n}.json", json.dumps(settings))
            self.start(n)
        for app, mirrors in (("sound", [0]), ("rotten", [1]), ("both", [0, 1])):
            named = [word for n in mirrors for word in ("--mirror", self.address(n))]
            rig.must("credential", "issue", app, *rig.authority(0), *named, "--out", rig.exchange / f"{app}.profile")
        for n in range(2):
            await_line(rig, f"mirror.{n}", "ready")
        rig.client("returner", "subscribe", who=8100, away=20, topics=self.TOPICS, app="both")
        rig.client("skipper", "hop", who=7100, count=1, topics=self.TOPICS, app="both")

    def read_all(self, app: str) -> str:
        """A new subscriber, from the first offset. It stays to the end, so the checker holds it to every message."""
        self.rig.faults["returns"] += 1
        name = f"return.{self.rig.faults['returns']}"
        self.rig.client(name, "subscribe", who=2200 + 2 * self.rig.faults["returns"], topics=self.TOPICS, app=app)
        return name

    def await_read(self, name: str) -> None:
        rig = self.rig
        rig.expect("M2", rig.await_backlog(name, 1000, 90), f"after 90 s, {name} lacks {rig.waiting().get(name)}")

    def come_back(self) -> None:
        """The rotten mirror dies while it serves."""
        rig, before = self.rig, self.sent_bytes(1)
        name = self.read_all("rotten")
        deadline = now() + 90
        while self.sent_bytes(1) <= before and now() < deadline:
            sleep(0.1)
        provoked(rig, "bytes from the mirror that was killed", max(0, self.sent_bytes(1) - before))
        rig.kill_client("mirror.1")
        self.await_read(name)
        self.start(1)

    def finish(self) -> None:
        """The other has run through every change."""
        before = self.sent_bytes(0)
        self.await_read(self.read_all("sound"))
        provoked(self.rig, "bytes from a mirror after the last change", max(0, self.sent_bytes(0) - before))
        self.await_read(self.read_all("rotten"))


def together(rig: Rig, steps: str = "", **options: Any) -> Verdict:
    """Groups, distance, liars, cold history, mirrors and two resizes. The other steps come at random places."""
    if not rig.round_trips:
        rig.spread(80)
    order = ["rot", "expel", "return", "admit"]
    for step in ("crash", "split", "disk"):
        order.insert(rig.random.randint(0, len(order)), step)
    return journey(rig, [Turnover, ColdHistory, Mirrors], steps=steps or "+".join(order), **options)


def restart(rig: Rig, m: int, release: Path) -> None:
    """The guide has each member wait for `tally status`."""
    with rig.fault("upgrade" if release == rig.checkout else "go-back", m):
        rig.terminate([m])
        rig.install_node(m, release)
        rig.start([m])
    rig.await_well(ALL)
    rig.must("status")
    await_acks(rig, 17)


def upgrade_nodes(rig: Rig) -> None:
    """Faults meet both releases, and one member goes back once a quorum has the new one."""
    order, steps = rig.random.sample(ALL, len(ALL)), rig.random.sample(["crash", "disk", "split"], 3)
    for turn, m in enumerate(order, 1):
        restart(rig, m, rig.checkout)
        if turn == QUORUM:
            restart(rig, order[0], rig.root)
        if turn in (2, 4, 6):
            suffer(rig, steps.pop())
    restart(rig, order[0], rig.checkout)
    expect_level(rig, 4)


def upgrade_apps(rig: Rig, rate: int) -> None:
    """The old ones must first have every answer and every message. Kafka's clients run on."""
    rig.drain(60)
    rig.rate(main=rate, side=rate // 4)
    rig.root = rig.checkout
    rig.expect("U10", not is_ready(rig), "`tally status` does not show the old apps")
    for name in ("gateway", "pub", "sub", "numbered.0", "cells.0"):
        rig.kill_client(name)
    rig.expect("U2", rig.client("create.again", "create").wait() == 0, "the topics could not be created again")
    rig.gateway()
    rig.client("pub.1", "publish", who=10, count=6, topics="long.*|short", timed=1, patient=1)
    rig.client("sub.next", "subscribe", who=2000, copies=2)
    rig.client("hop", "hop", who=7000, topics="long.*|short|kafka")
    start_keepers(rig, 1)
    await_acks(rig, 4)
    rig.expect("U10", is_ready(rig), "`tally status` does not show that every node is ready for level 5")


def is_ready(rig: Rig) -> bool:
    return len(re.findall(r" 4 \(ready for 5\)", rig.must("status"))) == len(ALL)


def levels(rig: Rig, rate: int = 160, lying: int = 1) -> Verdict:
    """By "To a later level" in deploy.md, from the real previous release. With lying=0 the shipped nodes run."""
    previous = rig.root
    if lying:
        with_liars(rig)
    leaver = choose_leaver(rig)
    light(rig, rate)
    kafka(rig, patient=True)
    start_keepers(rig, 0)
    rig.must("topic", "create", "ledger")
    rig.must("publish", "ledger", "--receipts", "before", stdin=lines("before", 5))
    rig.must("subscribe", "ledger", "--group", "billing", "--from-beginning", "--max", 3)
    rig.must("export", "ledger", "--out", "before.export")
    shutil.copy(rig.roster, founding := rig.dir / "founding.json")
    upgrade_nodes(rig)
    upgrade_apps(rig, rate)
    rig.snapshot(restored := rig.random.choice(rig.honest()))
    rig.decide(rig.random.sample(ALL, len(ALL)), "level", 5)
    await_acks(rig, 17)
    rig.bad_disks({restored: "old"}, with_all=True)  # A backup from before the vote.
    rig.await_well()
    expect_level(rig, 5)
    rig.lie(["tamper", "equivocate"] if lying else [])
    dismiss(rig, leaver, "nowhere")
    rig.lie([])
    rig.must("publish", "ledger", "--receipts", "after", stdin=lines("after", 5))
    read = read_lines(rig, "ledger", "--group", "billing", "--max", 7, "--idle", 30)
    rig.expect("U2", read == "before 3\nbefore 4\n" + lines("after", 5), read)
    for roster in (founding, rig.roster):
        rig.must("verify", "before", "after", "--roster", roster)
        rig.must("audit", "before.export", "--roster", roster)
    rig.root = previous
    rig.refuses("U3", "cannot reach|level|version", "publish", "ledger", stdin=lines("old", 1))
    rig.root = rig.checkout
    calm(rig)
    return rig.finish()


STORIES = (together, levels)
