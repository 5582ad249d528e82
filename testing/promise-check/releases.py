"""A rolling upgrade from this release to the project's made-up next one, by "To a later level" in deploy.md."""
from time import sleep
from features import provoked
from operators import await_acks, calm, kafka, light, lines, read_lines
from rig import Rig, Verdict, ALL, F, QUORUM
from scenarios import LIES, with_liars
from wander import STEPS, WITH_LIES

PARTITIONS = 17


def restart(rig: Rig, m: int, is_next: bool) -> None:
    with rig.fault("upgrade" if is_next else "go-back", m):
        rig.terminate([m])
        (rig.upgraded.add if is_next else rig.upgraded.remove)(m)
        rig.start([m])
    rig.await_well(ALL)
    await_acks(rig, PARTITIONS)


def suffer(rig: Rig, step: str) -> None:
    rig.mark("step", step)
    if step in WITH_LIES:
        rig.lie(["tamper", rig.random.choice(LIES)])
    STEPS[step](rig)
    rig.await_well()
    rig.lie([])


def expect_level(rig: Rig, level: int) -> None:
    levels = [rig.metrics(m).get("format_level") for m in rig.honest()]
    rig.expect("U5", set(levels) == {level}, f"the nodes have the levels {levels}, and not {level}")


def upgrade_nodes(rig: Rig) -> None:
    """Each fault meets both releases, and one member goes back once a quorum has the next."""
    order, steps = rig.random.sample(ALL, len(ALL)), rig.random.sample(["crash", "disk", "beyond"], 3)
    for turn, m in enumerate(order, 1):
        restart(rig, m, True)
        if turn == QUORUM:
            restart(rig, order[0], False)
        if turn >= F and steps:
            suffer(rig, steps.pop())
    restart(rig, order[0], True)
    expect_level(rig, 5)


def upgrade_apps(rig: Rig, rate: int) -> None:
    """The old ones must first have every answer and every message. Kafka's clients run on."""
    rig.drain(60)
    rig.rate(main=rate, side=rate // 4)
    sleep(3)
    rig.upgraded.add("apps")
    for name in ("gateway", "pub", "sub", "numbered.0", "cells.0"):
        rig.kill_client(name)
    rig.gateway()
    rig.client("pub.1", "publish", who=10, count=6, topics="long.*|short", timed=1, patient=1)
    rig.client(
        "sub.next", "subscribe", who=2000, copies=2
    )  # The checker reads the records in the order of their names.
    rig.client("hop", "hop", who=7000, topics="long.*|short|kafka")
    start_keepers(rig, 1)
    await_acks(rig, 4)


def start_keepers(rig: Rig, life: int) -> None:
    rig.client(f"numbered.{life}", "numbered", who=5000, instance=5000, topics="long0", rate="side")
    rig.client(f"cells.{life}", "cells", who=7500, topic="long0")


def vote(rig: Rig) -> None:
    """Then all lose their power, and a member restores a backup from before the vote."""
    rig.snapshot(m := rig.random.choice(rig.honest()))
    rig.lie(["tamper", "equivocate"])
    rig.decide(rig.random.sample(ALL, len(ALL)), "level", 6)
    rig.lie([])
    sleep(rig.random.uniform(0, 2))
    rig.bad_disks({m: "old"}, with_all=True)
    rig.await_well()
    for name in ("numbered.1", "cells.1"):
        rig.kill_client(name)
    start_keepers(rig, 2)


def rolling(rig: Rig, rate: int = 160, lying: int = 1) -> Verdict:
    """Members upgrade in turn under the load of old apps, and vote the next level in. Faults come before and after."""
    rig.faulty = True
    if lying:
        with_liars(rig)
    rig.build_next_release()
    light(rig, rate)
    kafka(rig, patient=True)
    start_keepers(rig, 0)
    rig.must("topic", "create", "ledger")
    rig.must("publish", "ledger", "--receipts", "before", stdin=lines("before", 5))
    upgrade_nodes(rig)
    upgrade_apps(rig, rate)
    vote(rig)
    for step in rig.random.sample(["split", "disk", "beyond"], 3):
        suffer(rig, step)
    expect_level(rig, 6)
    logs = [(folder / "node.log").read_text(errors="replace") for folder in rig.folders]
    provoked(rig, "greetings in the next wire format", min(log.count("Greeted at the next level") for log in logs))
    rig.must("publish", "ledger", "--receipts", "after", stdin=lines("after", 5))
    read = read_lines(rig, "ledger", "--from-beginning", "--max", 10, "--idle", 30)
    rig.expect("U5", read == lines("before", 5) + lines("after", 5), read)
    rig.must("verify", "before", "after", "--roster", rig.roster)
    rig.upgraded.remove("apps")
    rig.refuses("U3", "format level 6", "verify", "after", "--roster", rig.roster)
    rig.refuses("U3", "later library", "subscribe", "ledger", "--from-beginning", "--max", 10, "--idle", 30)
    rig.upgraded.add("apps")
    calm(rig)
    return rig.finish()


STORIES = (rolling,)
