"""Stories that ask directly for promises about evidence, governance, the gateway and the library, under a light load."""
import json, re, signal
from time import sleep
from typing import Sequence
from operators import await_acks, await_line, calm, kafka, light, lines, read_lines
from rig import Rig, Verdict, ALL, F, QUORUM
from scenarios import pick, with_liars


def damaged(rig: Rig, sound: bytes) -> bytes:
    at = rig.random.randrange(len(sound))
    flipped = bytes([sound[at] ^ 1 << rig.random.randrange(8)])
    return rig.random.choice([sound[:at] + flipped + sound[at + 1 :]] * 8 + [sound[:at], sound + flipped])


def files(rig: Rig, rate: int = 100, copies: int = 3000) -> Verdict:
    """Sound receipts and exports verify. Damaged ones, and those of another exchange, each get a verdict that says no."""
    with_liars(rig)
    light(rig, rate)
    rig.lie(["tamper"])
    rig.must("topic", "create", "ledger", "--check-signatures")
    for packing in ("none", "lz4", "zstd"):
        rig.must("publish", "ledger", "--receipts", "sound", "--compression", packing, stdin=lines(packing * 50, 4))
    rig.must("publish", "ledger", "--receipts", "sound", stdin="\ufeffone\r\ntwo\r\n")
    read = rig.must("subscribe", "ledger", "--offset", 12, "--max", 2, "--json")
    rig.expect("O15", [json.loads(line)["value"] for line in re.findall("^{.*", read, re.M)] == ["one", "two"], read)
    rig.crash(ALL, 1)
    rig.await_well()
    rig.must("export", "ledger", "--out", "sound/ledger.export")
    rig.must("verify", "sound", "--roster", rig.roster)
    sound = [path.read_bytes() for path in sorted((rig.dir / "sound").iterdir())]
    rig.expect("O15", len(sound) == 15, f"{len(sound)} files")
    (rig.dir / "damaged").mkdir()
    for number in range(copies):
        (rig.dir / "damaged" / str(number)).write_bytes(damaged(rig, rig.random.choice(sound)))
    code, text = rig.tally("verify", "damaged", "--roster", rig.roster, "--json")
    verdicts = [json.loads(line) for line in re.findall("^{.*", text, re.M)]
    rig.expect("E1", code == 1 and len(verdicts) == copies, f"code {code}, and {len(verdicts)} verdicts")
    for verdict in verdicts:
        rig.expect("E1", not verdict["valid"], verdict)
    rig.refuses("E1", "INVALID", "verify", "sound", "--roster", rig.root / "docs/vectors/roster-rival-0.json")
    return rig.finish()


def shut_out(rig: Rig, promise: str, app: str, topic: str, words: str) -> None:
    """The app can neither write nor read the topic, by any command."""
    profile = rig.as_app(app)
    rig.refuses(promise, words, "publish", topic, *profile, stdin="intruding 0\n")
    rig.refuses(promise, words, "subscribe", topic, "--from-beginning", "--max", 1, "--idle", 20, *profile)
    rig.refuses(promise, words, "receipt", topic, "--offset", 0, "--out", "leaked.receipt", *profile)
    rig.refuses(promise, words, "export", topic, "--out", "leaked.export", *profile)


def rules(rig: Rig, rate: int = 100) -> Verdict:
    """Private topics, namespaces, too few approvals, and rights that end, with a power cut and a restored disk in between."""
    rig.faulty = True
    light(rig, rate)
    owner, rival = rig.names[0], rig.names[1]
    topic = f"{owner}.duties"
    for name in (topic, "common"):
        rig.must("topic", "create", name)
        rig.must("publish", name, stdin=lines("secret", 2))
        shut_out(rig, "G18", "app1", name, "may not")
    rig.refuses("G19", owner, "topic", "create", "common", *rig.as_app("app1"))
    rig.refuses("G19", "exists", "topic", "create", "common", "--retention", "1s")
    rig.refuses("G7", "namespace", "topic", "create", f"{owner}.other", *rig.as_app("app1"))
    for name in (f"{owner.title()}.other", f"{owner}_other", f"{owner}-other"):
        rig.refuses("G19", owner, "topic", "create", name, *rig.as_app("app1"))
    rig.refuses("G20", "least", "topic", "create", "flood", "--publishers", "*", "--retention-bytes", "1MiB")

    number = rig.decide(ALL[: QUORUM - 1], "access", topic, "--readers", f"{owner},{rival}")
    shut_out(rig, "G1", "app1", topic, "may not")
    rig.must("proposal", "approve", number, *rig.authority(ALL[-1]))
    rig.issue("stolen", 0)
    for app in ("app1", "stolen"):
        rig.background(f"reader-{app}", "subscribe", topic, "--from-beginning", *rig.as_app(app))
        await_line(rig, f"reader-{app}", "secret 1")

    rig.snapshot(behind := rig.random.choice(ALL))
    rig.must("propose", "access", topic, "--readers", owner, *rig.authority(0))
    rig.must("credential", "revoke", "stolen", *rig.authority(0))
    rig.bad_disks({behind: "old"}, with_all=True)
    sleep(10)
    rig.must("publish", topic, stdin=lines("later", 2))
    for app, promise, words in (("app1", "G6", "may not"), ("stolen", "G5", "revoked")):
        code, text = rig.outcome(f"reader-{app}", 30)
        rig.expect(promise, code > 0 and "later 0" not in text, f"code {code}: {text}")
        shut_out(rig, promise, app, topic, words)
    read = read_lines(rig, topic, "--from-beginning", "--idle", 3)
    rig.expect("G4", read == lines("secret", 2) + lines("later", 2), read)
    rig.must("proposal", "verify")
    return rig.finish()


def gateways(rig: Rig, rate: int = 160) -> Verdict:
    """A second gateway is refused, also with other keys, and takes over from a frozen one. A native reader goes on from the group."""
    light(rig, rate)
    kafka(rig, patient=True)
    rig.must("credential", "issue", "app1", *rig.authority(1), "--out", rig.exchange / "renewed.profile")
    for app in ("app1", "renewed"):
        rig.background(f"rival-{app}", "gateway", "--port", 9093, *rig.as_app(app))
        code, text = rig.outcome(f"rival-{app}", 60)
        rig.expect("K10", code > 0 and "already serves" in text, f"code {code}: {text}")
    with rig.fault("frozen-gateway"):
        rig.lasting.remove("gateway")
        rig.clients["gateway"].send_signal(signal.SIGSTOP)
        rig.background("standby", "gateway", "--port", 9093, *rig.as_app("app1"))
        await_line(rig, "standby", "ready")
        rig.clients["gateway"].send_signal(signal.SIGCONT)
        code, text = rig.outcome("gateway", 60)
        rig.expect("K10", code > 0 and "has taken over" in text, f"code {code}: {text}")
        rig.kill_client("standby")
        rig.gateway()
    await_acks(rig, 4)
    calm(rig)
    rig.drain(90)
    read = rig.must(
        "subscribe", "kafka", "--group", "group", "--from-beginning", "--idle", 3, "--json", *rig.as_app("renewed")
    )
    rig.expect("K9", not re.search("^{", read, re.M), read)
    return rig.finish()


def load_through(rig: Rig, stalls: Sequence[int], flights: int, producers: int, count: int) -> None:
    name = f"bulk{flights}"
    rig.must("topic", "create", name, "--partitions", 2, *rig.as_app("app1"))
    loader = rig.client(name, "bulk", "BulkLoad", flights=flights, producers=producers, count=count)
    await_line(rig, name, "BEGUN")
    for seconds in stalls:
        if "LOADED" in (rig.dir / f"{name}.log").read_text():
            rig.violation("NOT_PROVOKED", "the load was over before the last stall")
            break
        rig.freeze(pick(rig, F + 1), seconds)
        before = (rig.dir / f"{name}.log").read_text().count("ACKED")
        while loader.poll() is None and (rig.dir / f"{name}.log").read_text().count("ACKED") < before + count // 5:
            sleep(0.05)
    code, text = rig.outcome(name, 300)
    rig.expect("K15", code == 0 and "FAILED" not in text, f"code {code}: {re.findall('FAILED.*', text)[:3]}")
    for producer in range(producers):
        for partition in (0, 1):
            logged = list(map(int, re.findall(rf"LOGGED {producer} {partition} (\d+)", text)))
            wrong = [(before, after) for before, after in zip([partition - 2, *logged], logged) if after != before + 2]
            detail = f"producer {producer} has {len(logged)} in partition {partition}, with the steps {wrong[:10]}"
            rig.expect("K15", logged == list(range(partition, count, 2)), detail)


def bulk(rig: Rig, rate: int = 50, producers: int = 3, count: int = 1000, heap: int = 512) -> Verdict:
    """Producers that are not idempotent load far more than the gateway's memory, through stalls that are shorter than their timeouts."""
    light(rig, rate)
    rig.lasting.add("gateway")
    rig.background("gateway", "gateway", *rig.as_app("app1"), heap=f"{heap}m")
    await_line(rig, "gateway", "ready")
    for flights in (1000, 1):
        load_through(rig, (3, 12, 3, 9), flights, producers, count)
    return rig.finish()


def library(rig: Rig, rate: int = 50, cuts: int = 3) -> Verdict:
    """Questions.java asks for the library's promises again and again, through liars and power cuts."""
    with_liars(rig)
    light(rig, rate)
    rig.lie(["tamper", "equivocate"])
    rig.client("questions", "ask", home=min(rig.liars))
    await_line(rig, "questions", "ROUND")
    for _ in range(cuts):
        sleep(rig.random.uniform(3, 8))
        rig.crash(ALL, 1)
        rig.await_well()
    calm(rig)
    rig.drain(60)
    code, text = rig.outcome("questions", 120)
    rig.expect("C6", code == 0, f"code {code}: {text}")
    for promise, expected, got in re.findall(r"ASKED (\w+)\t(.*)\t(.*)", text):
        rig.expect(promise, expected == got, f"expected {expected}, and got {got}")
    return rig.finish()


STORIES = (files, rules, gateways, bulk, library)
