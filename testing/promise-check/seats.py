"""Four members admit others by docs/guides/members.md, under load, with as many liars as each size bears."""
import functools, json, shutil, threading
from time import sleep
from typing import Any, Callable
from features import ColdHistory, Encryption, Feature, journey, recovery
from operators import await_acks, lines, read_lines
from rig import Rig, Verdict, ALL, GROUPS, most_faulty, now, quorum, replace
from scenarios import pick

FIRST_PORT = 20000  # Below those that the system hands out.


def prepare(rig: Rig) -> int:
    """The next member makes its keys, and a folder for each group."""
    m = len(rig.names)
    name = f"joiner{m}"
    homes = [rig.exchange / (f"{name}-g{group}" if group else name) for group in range(GROUPS)]
    for group, (home, founders) in enumerate(zip(homes, rig.homes[0])):
        home.mkdir()
        peer, client, http = (f"127.0.0.1:{FIRST_PORT + 100 * group + 3 * m + i}" for i in range(3))
        rig.must("keys", "node", "--out", home / "node.key", "--peer-address", peer, "--client-address", client)
        settings = json.loads((founders / "node.json").read_text())
        settings |= dict(member=name, httpListen=http, joining=True, keys="node.key", nextKeys=None)
        replace(home / "node.json", json.dumps(settings))
        if "cold" in settings:
            (home / "cold").mkdir()
            shutil.copy(founders / "cold.key", home)
    rig.must("keys", "authority", "--out", homes[0] / "authority.key")
    signed = ("--authority", homes[0] / "authority.key", "--out", homes[0] / "member")
    rig.must("roster", "member", name, *(home / "node.pub" for home in homes), *signed)
    rig.enrol(homes)
    return m


def await_candidate(rig: Rig, seconds: int = 120) -> None:
    began = now()
    while "caught up in every group" not in rig.tally("roster", "status")[1]:
        if now() > began + seconds:
            return rig.violation("LIVENESS_NOT_WELL", f"the newcomer has not caught up after {seconds} s")
    rig.mark("caught-up", f"after {now() - began:.1f} s")


def await_epoch(rig: Rig, members: list[int], epoch: int) -> None:
    """Until one of them has stored it."""
    began = now()
    while now() < began + 60 and not any(rig.metrics(m).get("roster_epoch", 0) > GROUPS * (epoch - 1) for m in members):
        sleep(0.02)


def admit(rig: Rig, m: int, cut: str) -> None:
    """The power fails at the point that `cut` names."""
    everybody = [*ALL, m]
    epoch = json.loads(rig.roster.read_text())["epoch"] + 1
    number = rig.decide(pick(rig, quorum(m), rig.honest()), "seat", rig.folders[m] / "member")
    rig.start([m])
    if cut == "joining":
        sleep(rig.random.uniform(2, 5))
        rig.crash(everybody, 1)
        rig.await_well()
    await_candidate(rig)

    def enact() -> None:
        rig.must("roster", "enact", number, "--timeout", 90, tries=5 if cut in ("enacting", "restarting") else 1)

    def enact_until(moment: Callable[[], object]) -> None:
        command = threading.Thread(target=enact)
        command.start()
        moment()
        rig.crash(everybody, 1)
        command.join()

    rig.mark("step", f"{m} to {m + 1} members, cut {cut}")
    if cut == "enacting":
        enact_until(lambda: sleep(rig.random.uniform(0.5, 2.5)))
    elif cut == "restarting":
        enact_until(lambda: await_epoch(rig, ALL, epoch))
    elif cut == "absent":  # It misses the change, and returns with the old roster.
        lies = rig.told
        rig.lie([])
        rig.crash(pick(rig, 1, rig.honest()), enact)
        rig.lie(lies)
    else:
        enact()
    ALL.append(m)
    if cut == "rekeying":
        sleep(rig.random.uniform(1, 3))
        rig.crash(ALL, 1)
    await_acks(rig, 17)
    rig.await_well()
    lies = rig.told
    rig.lie([])  # The change is complete only once every node has said so.
    rig.must("roster", "status", "--wait", 120)
    rig.mark("members", len(ALL))
    rig.must("roster", "update", rig.roster)
    rig.issue(f"app{m}", m)
    if rig.liars and len(rig.liars) < most_faulty():
        # The liars are founders, so that at ten members they are a whole quorum of the first roster.
        rig.liars |= set(turned := pick(rig, 1, rig.honest()[: 4 - len(rig.liars)]))
        rig.crash(turned, 0)
        rig.await_well(turned)
    rig.lie(lies)


class Seats(Feature):
    """Each of its steps admits one member, and is named for the point at which the power fails."""

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        rig.heap = ["-Xms256m", "-Xmn128m", "-Xmx768m"]
        cuts = ("joining", "enacting", "restarting", "rekeying", "absent", "nowhere")
        self.steps = {cut: functools.partial(self.step, cut) for cut in cuts}
        self.lying_steps = cuts
        self.founding = rig.dir / "founding.json"

    def begin(self) -> None:
        rig = self.rig
        self.founding.write_text(rig.roster.read_text())
        rig.must("topic", "create", "papers", "--publishers", "*", "--readers", "*")
        rig.must("publish", "papers", "--receipts", "before", stdin=lines("before", 5))
        for copy in ("early", "never"):
            shutil.copytree(rig.dir / "before", rig.dir / copy)

    def step(self, cut: str) -> None:
        """The liars of the larger roster must be fewer than signed the last recovery. Otherwise the guide has it renewed."""
        rig = self.rig
        m = prepare(rig)
        trial = ("propose", "seat", rig.folders[m] / "member", "--out", rig.folders[m] / "trial")
        if "Signing again" in rig.tally(*trial, *rig.authority(rig.honest()[0]))[1]:
            lies = rig.told
            rig.lie([])
            recovery(rig, "beyond", self.company)
            rig.await_well(ALL)
            rig.lie(lies)
        if m == 9:  # Ten members bear as many liars as signed the founders' receipts.
            rig.must("anchor", *(rig.dir / "early").iterdir())
        admit(rig, m, cut)

    def finish(self) -> None:
        rig = self.rig
        as_newcomer = rig.as_app(f"app{ALL[-1]}")
        rig.must("publish", "papers", "--receipts", "after", *as_newcomer, stdin=lines("after", 5))
        read = read_lines(rig, "papers", "--from-beginning", "--max", 10, *as_newcomer)
        rig.expect("G25", read == lines("before", 5) + lines("after", 5), read)
        rig.must("anchor", *(rig.dir / "before").iterdir())
        rig.must("verify", "after", "--roster", self.founding)
        for folder in ("before", "early", "after"):
            text = rig.must("verify", folder, "--roster", rig.roster)
            rig.expect("G25", "NOT CONCLUSIVE" not in text, text)
        text = rig.tally("verify", "never", "--roster", rig.roster)[1]
        rig.expect("G25", ("NOT CONCLUSIVE" in text) == (len(ALL) >= 10), text)


def admits(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Seats], **options)


def admits_cold(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Encryption, ColdHistory, Seats], **options)


STORIES = (admits, admits_cold)
