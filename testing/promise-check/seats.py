"""Four members admit others by docs/guides/members.md, and let them leave, under load, with as many liars as each size bears."""
import contextlib, functools, json, shutil, subprocess, threading
from time import sleep
from typing import Any, Callable, Iterator, Optional, Sequence
from features import COMMON_STEPS, ColdHistory, Encryption, Feature, journey, recovery
from operators import await_acks, lines, read_lines
from rig import Rig, Verdict, ALL, GROUPS, most_faulty, now, quorum, replace
from scenarios import pick

FIRST_PORT = 20000  # Below those that the system hands out.
CUTS = ("enacting", "restarting", "rekeying", "absent", "nowhere")  # Where in a change the power fails.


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
        if "cold" in settings:
            settings["cold"] |= dict(folder=str(homes[0] / "cold"), seal=str(homes[0] / "cold.key"))
        replace(home / "node.json", json.dumps(settings))
    if "cold" in settings:
        (homes[0] / "cold").mkdir()
        shutil.copy(rig.folders[0] / "cold.key", homes[0])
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


def enact(
    rig: Rig, number: Optional[str], everybody: Sequence[int], staying: Sequence[int], cut: str, *more: object
) -> None:
    """The power fails at the point that `cut` names."""
    epoch = json.loads(rig.roster.read_text())["epoch"] + 1

    def command() -> None:
        rig.must("roster", "enact", number, *more, "--timeout", 90, tries=5 if cut in ("enacting", "restarting") else 1)

    def command_until(moment: Callable[[], object]) -> None:
        thread = threading.Thread(target=command)
        thread.start()
        moment()
        rig.crash(everybody, 1)
        thread.join()

    rig.mark("step", f"{len(ALL)} to {len(staying)} members, cut {cut}")
    if cut == "enacting":
        command_until(lambda: sleep(rig.random.uniform(0.5, 2.5)))
    elif cut == "restarting":
        command_until(lambda: await_epoch(rig, ALL, epoch))
    elif cut == "absent":  # It misses the change, and returns with the old roster.
        with lies_resting(rig):
            rig.await_well(ALL)  # A liar that has flooded may be far behind, and is faulty until it has caught up.
            rig.crash(pick(rig, 1, [m for m in rig.honest() if m in staying]), command)
    else:
        command()
    ALL[:] = staying


def complete(rig: Rig, cut: str) -> None:
    if cut == "rekeying":
        sleep(rig.random.uniform(1, 3))
        rig.crash(ALL, 1)
    await_acks(rig, 17)
    rig.await_well()
    with lies_resting(rig):  # The change is complete only once every node has said so.
        rig.must("roster", "status", "--wait", 120)
        rig.must("roster", "update", rig.roster)


@contextlib.contextmanager
def lies_resting(rig: Rig) -> Iterator[None]:
    lies = rig.told
    rig.lie([])
    yield
    rig.lie(lies)


def admit(rig: Rig, m: int, cut: str, may_turn: Sequence[int]) -> None:
    """If the larger roster bears one more liar, that is an honest one of `may_turn`."""
    everybody = [*ALL, m]
    number = rig.decide(pick(rig, quorum(), rig.honest()), "seat", rig.folders[m] / "member")
    rig.start([m])
    if cut == "joining":
        sleep(rig.random.uniform(2, 5))
        rig.crash(everybody, 1)
        rig.await_well()
    await_candidate(rig)
    accepted = rig.folders[m] / "accepted"
    rig.must(
        "roster", "accept", "--roster", rig.roster, "--authority", rig.folders[m] / "authority.key", "--out", accepted
    )
    enact(rig, number, everybody, everybody, cut, "--accepted", accepted)
    complete(rig, cut)
    rig.mark("members", len(ALL))
    rig.issue(f"app{m}", m)
    if rig.liars and len(rig.liars) < most_faulty():
        with lies_resting(rig):
            rig.liars |= set(turned := pick(rig, 1, [other for other in rig.honest() if other in may_turn]))
            rig.crash(turned, 0)
            rig.await_well(turned)


def dismiss(rig: Rig, m: int, cut: str) -> None:
    """It has no part in the vote. In the step `gone`, its machine is lost before that."""
    staying = [other for other in ALL if other != m]
    rig.leaving.add(m)
    with lies_resting(rig) if cut == "gone" else contextlib.nullcontext():
        if cut == "gone":
            rig.await_well(ALL)
            rig.kill([m])
        number = rig.decide(pick(rig, quorum(), staying), "leave", rig.names[m])
        rig.mark("members", len(staying))
        enact(rig, number, list(ALL), staying, cut, "--pause-topics")
    if m in rig.liars:
        rig.former_liars.add(m)
        rig.liars.remove(m)
    complete(rig, cut)
    rig.mark("left", m)
    if node := rig.nodes.get(m):
        with contextlib.suppress(subprocess.TimeoutExpired):
            node.wait(60)
        log = (rig.folders[m] / "node.log").read_text(errors="replace")
        rig.expect("G26", rig.has_lied(m) or (node.returncode == 2 and "has left the exchange" in log), log)
        rig.kill([m])
    rig.refuses("G26", "has left", "publish", "papers", *rig.as_app(f"app{m}"), stdin=lines("late", 1))
    text = rig.must("status", tries=3) if not rig.told else ""
    rig.expect("G26", not text or f"of {len(ALL)} members can vote" in text, text)


class Seats(Feature):
    """Each of its steps admits one member, and is named for the point at which the power fails."""

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        rig.heap = ["-Xms256m", "-Xmn128m", "-Xmx768m"]
        cuts = ("joining", *CUTS)
        self.steps = {cut: functools.partial(self.step, cut) for cut in cuts}
        self.lying_steps = cuts
        self.may_turn = range(
            4
        )  # The liars are founders, so that at ten members they are a whole quorum of the first roster.
        self.founding = rig.dir / "founding.json"

    def begin(self) -> None:
        rig = self.rig
        self.founding.write_text(rig.roster.read_text())
        rig.must("topic", "create", "papers", "--publishers", "*", "--readers", "*")
        rig.must("publish", "papers", "--receipts", "before", stdin=lines("before", 5))
        for copy in ("early", "never"):
            shutil.copytree(rig.dir / "before", rig.dir / copy)

    def renew_if_asked(self, *proposal: object) -> None:
        """The liars of the next roster must be fewer than signed the last recovery. Otherwise the guide has it renewed."""
        rig = self.rig
        trial = rig.dir / f"trial-{json.loads(rig.roster.read_text())['epoch']}"
        if "Signing again" in rig.tally("propose", *proposal, "--out", trial, *rig.authority(rig.honest()[0]))[1]:
            with lies_resting(rig):
                recovery(rig, "beyond", self.company)
                rig.await_well(ALL)

    def step(self, cut: str) -> None:
        rig = self.rig
        m = prepare(rig)
        self.renew_if_asked("seat", rig.folders[m] / "member")
        if m == 9:  # Ten members bear as many liars as signed the founders' receipts.
            rig.must("anchor", *(rig.dir / "early").iterdir())
        admit(rig, m, cut, self.may_turn)

    def finish(self) -> None:
        rig = self.rig
        as_newcomer = rig.as_app(f"app{ALL[-1]}")
        rig.must("publish", "papers", "--receipts", "after", *as_newcomer, stdin=lines("after", 5))
        read = read_lines(rig, "papers", "--from-beginning", "--max", 10, *as_newcomer)
        rig.expect("G25", read == lines("before", 5) + lines("after", 5), read)
        rig.must("anchor", *(rig.dir / "before").iterdir())
        rig.must("verify", "after", "--roster", self.founding)
        for folder in ("before", "after") if rig.leaving else ("before", "early", "after"):
            text = rig.must("verify", folder, "--roster", rig.roster)
            rig.expect("G25", "NOT CONCLUSIVE" not in text, text)
        if not rig.leaving:  # Otherwise it depends on who has signed.
            text = rig.tally("verify", "never", "--roster", rig.roster)[1]
            rig.expect("G25", ("NOT CONCLUSIVE" in text) == (len(ALL) >= 10), text)


class Resizes(Seats):
    """After the growth six members leave: the last founder, two liars, and three more. The load is the other founders'."""

    LAST_FOUNDER = 3

    def __init__(self, rig: Rig) -> None:
        super().__init__(rig)
        (rig.dir / "apps").write_text(str(self.LAST_FOUNDER))
        self.may_turn = range(4, 10)
        self.steps |= {f"leave-{cut}": functools.partial(self.leave, cut) for cut in ("gone", *CUTS)}
        self.lying_steps = list(self.steps)
        self.legacy = f"{rig.names[self.LAST_FOUNDER]}.legacy"

    def begin(self) -> None:
        rig, home = self.rig, self.LAST_FOUNDER
        super().begin()
        rig.client("homeless-pub", "publish", who=400, count=2, topics="long0", rate="side", patient=1, home=home)
        rig.client("homeless-sub", "subscribe", who=2100, topics="long.*", home=home)
        rig.must("topic", "create", self.legacy, "--readers", "*", *rig.as_app(f"app{home}"))
        rig.must("publish", self.legacy, *rig.as_app(f"app{home}"), stdin=lines("legacy", 5))

    def leave(self, cut: str) -> None:
        rig = self.rig
        is_a_liars_turn = len(rig.liars) > most_faulty(len(ALL) - 1)
        among = [m for m in ALL if m >= self.LAST_FOUNDER and (m in rig.liars) == is_a_liars_turn]
        m = self.LAST_FOUNDER if self.LAST_FOUNDER in among else rig.random.choice(among)
        self.renew_if_asked("leave", rig.names[m])
        dismiss(rig, m, cut)

    def finish(self) -> None:
        rig = self.rig
        if self.LAST_FOUNDER not in ALL:
            rig.decide(pick(rig, quorum()), "owner", self.legacy, rig.names[1])
            text = rig.must("topic", "describe", self.legacy)
            rig.expect("G26", f"belongs to {rig.names[1]}" in text, text)
        read = read_lines(rig, self.legacy, "--from-beginning", "--max", 5)
        rig.expect("G26", read == lines("legacy", 5), read)
        super().finish()


def admits(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Seats], **options)


def admits_cold(rig: Rig, **options: Any) -> Verdict:
    return journey(rig, [Encryption, ColdHistory, Seats], **options)


def resizes(rig: Rig, steps: str = "", **options: Any) -> Verdict:
    """The common steps come at random places. The harness recovers only one group."""
    order = rig.random.sample(["joining", *CUTS], 6) + [f"leave-{cut}" for cut in rig.random.sample(["gone", *CUTS], 6)]
    for step in COMMON_STEPS:
        if step != "beyond" or GROUPS == 1:
            order.insert(rig.random.randint(0, len(order)), step)
    return journey(rig, [Resizes], steps=steps or "+".join(order), **options)


STORIES = (admits, admits_cold, resizes)
