"""Stories of one great change each: a loss, a recovery, a leap of the clocks, an app's new keys, a new release."""
import re, shutil, signal
from time import sleep
from operators import TOPICS, await_acks, await_line, calm, kafka, light, lines, read_lines
from operators import enact, record, recover, report, sign
from rig import Rig, Verdict, ALL, F, QUORUM
from scenarios import pick, with_liars


def loss(rig: Rig, rate: int = 100) -> Verdict:
    """A quorum restores backups, must halt, and recovers without the others. Those then come back with the lost messages."""
    light(rig, rate)
    restored = pick(rig, QUORUM)
    absent = [m for m in ALL if m not in restored]
    rig.must("topic", "create", "ledger")
    rig.must("publish", "ledger", stdin=lines("kept", 5))
    rig.background("witness", "subscribe", "ledger", "--from-beginning", *rig.as_app("app0"))
    rig.drain(60)  # So only the story's own messages are lost.
    sleep(2)
    for m in restored:
        rig.snapshot(m)
    sleep(5)
    rig.must("publish", "ledger", "--receipts", "lost", stdin=lines("lost", 5))
    await_line(rig, "witness", "lost 4")
    with rig.fault("restored", restored, halts=True):
        rig.kill(ALL)
        for m in restored:
            rig.spoil(m, "old")
        rig.start(restored)
        rig.rate(main=rate)
        rig.hold(20, no_quorum=True)  # No peer can tell these nodes that they were restored.
        folder = report(rig, 1, restored)
        shutil.copytree(rig.dir / "lost", folder, dirs_exist_ok=True)
        rig.refuses("R3", rig.names[absent[0]], "recover", "sign", folder, *rig.authority(restored[0]))
        plan = sign(rig, folder, restored, "--without", ",".join(rig.names[m] for m in absent))
        rig.expect("R6", "LOSS" in plan, plan)
        enact(rig, folder, restored)
    record(rig, folder, restored)
    rig.expect("R6", re.search("(?i)los[st]", listed := rig.must("recover", "list")), listed)
    rig.start(absent)
    rig.must("publish", "ledger", stdin=lines("later", 8))
    code, text = rig.outcome("witness", 60)
    rig.expect("R7", code > 0 and "later" not in re.findall(r"^(\w+) \d+$", text, re.M), f"code {code}: {text}")
    sleep(10)
    for _ in range(3):
        read = read_lines(rig, "ledger", "--from-beginning", "--max", 13)
        rig.expect("R7", read == lines("kept", 5) + lines("later", 8), read)
    rig.must("verify", "lost", "--roster", rig.roster)
    rig.refuses("E11", ".", "anchor", next((rig.dir / "lost").iterdir()))
    rig.kill(absent)
    for m in absent:
        rig.refuses("R7", ".", "recover", "enact", rig.folders[m] / "node.json", folder)
        rig.spoil(m, "empty")
    enact(rig, folder, absent)
    rig.await_well()
    calm(rig)
    return rig.finish()


def backlog(rig: Rig, rate: int = 160, outage: int = 25, recovers: int = 1) -> Verdict:
    """Kafka's producers live through an outage, a restart of the gateway and a recovery. No record may fail."""
    light(rig, rate)
    kafka(rig, patient=True)
    with rig.fault("outage", halts=True):
        rig.kill(ALL)
        rig.hold(outage, no_quorum=True)
        rig.kill_client("gateway")
        rig.gateway()
        if recovers:
            folder = recover(rig, 1)
        else:
            rig.start(ALL)
    rig.expect("K4", rig.await_backlog("kafka", rate, 60), f"60 s after the outage, these wait: {rig.waiting()}")
    if recovers:
        record(rig, folder)
    calm(rig)
    return rig.finish()


def jump(rig: Rig, rate: int = 100, seconds: int = 600, times: int = 3) -> Verdict:
    """Every process's date jumps ahead, and the checker is not told. From 2 minutes on, that may make nothing expire sooner."""
    light(rig, rate)
    rig.client("hop", "hop", who=7000, topics="short")
    rig.client("away", "subscribe", who=8000, copies=2, away=10)
    for turn in range(times):
        sleep(20)
        with rig.fault("jump", seconds, halts=turn == 1):
            if turn == 1:
                rig.kill(ALL)
            rig.age_seconds += seconds
            rig.skew({})
            if turn == 1:
                rig.start(ALL)
    sleep(20)
    calm(rig)
    return rig.finish()


def keys_of(rig: Rig, app: str, m: int) -> list[str]:
    """Oldest first."""
    issued = (rig.folders[m] / "issued-credentials.txt").read_text().splitlines()
    return [line.split()[4] for line in issued if app in line.split()]


def rekey(rig: Rig, rate: int = 160, rounds: int = 4, lying: int = 1) -> Verdict:
    """The gateway's app and a reader's get new keys again and again, and the old ones are revoked. No position may fall back."""
    rig.faulty = True
    if lying:
        with_liars(rig)
    light(rig, rate)
    apps = (("front", 1), ("keeper", 3))
    for app, m in apps:
        rig.issue(app, m)
    # The guide lets an idempotent producer's batches fail across new keys.
    kafka(rig, patient=False, app="front", rekeyed=1)
    rig.client("cells.0", "cells", who=7500, topic="long0", wide=1, app="keeper")

    def revoke(*why: str) -> None:
        for app, m in apps:
            old = keys_of(rig, app, m)[-2]
            rig.must("credential", "revoke", app, "--key", old, *why, *rig.authority(m), "--timeout", 90)

    def expect_one_stop_for_each_of(leaks: int) -> None:
        stops = (rig.dir / "kafka.log").read_text().count(" CONFIRMED ")
        rig.expect("K16", stops <= leaks, f"a group's offsets had to be confirmed {stops} times after {leaks} leaks")

    for turn in range(rounds):
        rig.lie(["stale", "tamper"])
        sleep(10)
        expect_one_stop_for_each_of((turn + 1) // 2)
        for app, m in apps:
            (rig.exchange / f"{app}.profile").unlink()
            rig.issue(app, m)
        rig.kill_client("gateway")
        rig.kill_client(f"cells.{turn}")
        if turn % 2 == 0:  # As after a leak. Otherwise the new keys are at work first.
            revoke()
            sleep(5)
        rig.lie([])
        if turn % 4 < 2:
            rig.crash(ALL, 1)
        else:
            rig.bad_disks({m: "empty" for m in pick(rig, F, rig.honest())})
        rig.lie(["stale"])
        rig.gateway("front")
        rig.client(f"cells.{turn + 1}", "cells", who=7500, topic="long0", wide=1, app="keeper")
        rig.await_well()
        await_acks(rig, 4)
        if turn % 2:
            revoke("--replaced")
    calm(rig)
    expect_one_stop_for_each_of((rounds + 1) // 2)
    return rig.finish()


def upgrade(rig: Rig, rate: int = 160, recovers: int = 1, clean: int = 0) -> Verdict:
    """The previous release runs under load, recovers, and loses its power. This one goes on from its folders, and loses it again."""
    rig.faulty = True
    rig.begin(TOPICS)
    rig.rate(main=rate, side=rate // 4)

    def start_apps(life: int) -> None:
        rig.client(f"pub.{life}", "publish", who=10 * life, count=6, topics="long.*|short", timed=1, patient=1)
        rig.client(f"numbered.{life}", "numbered", who=5000, instance=5000, topics="long0", rate="side")
        rig.client(f"cells.{life}", "cells", who=7500, topic="long0")

    start_apps(0)
    rig.must("topic", "create", "ledger")
    rig.must("publish", "ledger", "--receipts", "receipts", stdin=lines("before", 5))
    rig.must("subscribe", "ledger", "--group", "billing", "--from-beginning", "--max", 3)
    rig.must("export", "ledger", "--out", "before.export")
    await_acks(rig, 17)
    if recovers:
        with rig.fault("recovery", halts=True):
            folder = recover(rig, 1)
        record(rig, folder)
    kafka(rig, patient=True)
    rig.snapshot(restored := rig.random.choice(ALL))
    sleep(20)
    with rig.fault("upgrade", halts=True):
        rig.terminate(ALL) if clean else rig.kill(ALL)
        for name in ("gateway", "pub.0", "numbered.0", "cells.0"):
            rig.kill_client(name)
        rig.install(rig.checkout)
        rig.start(ALL)
        for _ in range(600):  # Until the first node has opened its folder, and the others are at it.
            if any(rig.metrics(m) for m in ALL):
                break
            sleep(0.1)
        rig.signal(ALL, signal.SIGSTOP)
        rig.crash(ALL, 0)
    rig.await_well()
    rig.expect("U2", rig.client("create.again", "create").wait() == 0, "the topics could not be created again")
    rig.gateway()
    start_apps(1)
    rig.client("late", "subscribe", who=2000, copies=2)
    rig.client("hop", "hop", who=7000, topics="long.*|short|kafka")
    rig.must("publish", "ledger", "--receipts", "receipts", *rig.as_app("app2"), stdin=lines("after", 5))
    read = read_lines(rig, "ledger", "--group", "billing", "--max", 7, "--idle", 30)
    rig.expect("U2", read == "before 3\nbefore 4\n" + lines("after", 5), read)
    rig.must("verify", "receipts", "--roster", rig.roster)
    rig.must("audit", "before.export", "--roster", rig.roster)
    status = rig.must("status")
    rig.expect("U1", all(re.search(rf"^\s*{name} .* 4 \(ready for 5", status, re.M) for name in rig.names), status)
    await_acks(rig, 4)
    rig.bad_disks({restored: "old"})  # A backup that the previous release wrote.
    rig.bad_disks({m: "empty" for m in pick(rig, F)}, with_all=True)
    calm(rig)
    return rig.finish()


STORIES = (loss, backlog, jump, rekey, upgrade)
