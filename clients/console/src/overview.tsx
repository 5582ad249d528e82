// The first page: is it working, how fast, and who carries it.

import type { Peer, Second, Topic } from "./api.js";
import { bytes, colourOf, count, duration, short, whole } from "./format.js";
import { Band, bandsOf } from "./leader-map.js";
import { type Live, presentMembers } from "./live.js";
import { Plot } from "./plot.js";

type Tone = "good" | "warn" | "bad" | "";

function healthOf(peer: Peer, isSelf: boolean, live: Live): [string, Tone] {
  if (peer.isProvenLiar) return [peer.isHeard ? "proven to have lied" : "has lied, and is silent", "bad"];
  if (!peer.isHeard) return ["silent", "bad"];
  if (peer.offences > 0) return [count(peer.offences, "bad message"), "warn"];
  if (!peer.isVoting) return ["does not vote", "warn"];
  if (live.halt) return ["heard, but halted", "warn"];
  if (live.isCutOff) return ["heard, without a quorum", "warn"];
  if (isSelf && live.problem) return ["not ready", "warn"];
  if (peer.isSlow) return ["votes late", "warn"];
  return peer.isShunned ? ["may not lead", "warn"] : ["healthy", "good"];
}

function Figure(props: { name: string; value: string; note: string; tone?: Tone }) {
  return (
    <div class="card figure">
      <h2>{props.name}</h2>
      <strong class={props.tone}>{props.value}</strong>
      <span class="faint">{props.note}</span>
    </div>
  );
}

function Figures({ live }: { live: Live }) {
  const { quorum, counters, leadership } = live;
  const members = presentMembers(live);
  const voters = members.filter((member) => member.isVoting).length;
  const prompt = members.filter((member) => member.isVoting && !member.isSlow).length;
  const lacksAQuorum = voters < quorum;
  const spare = live.noneToSpare ? 0 : prompt - quorum;
  const sum = (seconds: Second[], of: (second: Second) => number) => seconds.reduce((sum, it) => sum + of(it), 0);
  const latest = live.seconds.slice(-3);
  const timed = latest.findLast((second) => second.batchP99Millis !== null);
  const changes = Math.round(sum(live.seconds.slice(-10), (second) => second.leaderChanges));
  const leaderless = leadership.leaderless.length;
  const isStopped = live.halt || live.isCutOff;
  const noneWaiting = live.isCutOff ? "no leader can act without a quorum" : "none waiting for a leader";
  return (
    <div class="figures">
      <Figure
        name="Members voting"
        value={`${voters} of ${members.length}`}
        note={lacksAQuorum ? `publishing needs ${quorum}` : `a quorum is ${quorum}, so ${spare || "none"} to spare`}
        tone={lacksAQuorum || isStopped ? "bad" : prompt < members.length ? "warn" : "good"}
      />
      <Figure
        name="Messages a second"
        value={whole(sum(latest, (second) => second.messages) / (latest.length || 1))}
        note={`certified in ${count(leadership.partitions.length, "partition")}`}
      />
      <Figure
        name="Time to certify, p99"
        value={timed ? duration(timed.batchP99Millis!) : "–"}
        note={
          timed ? `median ${duration(timed.batchMedianMillis!)}` : isStopped ? "nothing is certified" : "no traffic"
        }
      />
      <Figure
        name="Leader changes in 10 s"
        value={whole(changes)}
        note={leaderless ? `${whole(leaderless)} waiting for a leader` : noneWaiting}
        tone={leaderless || live.isCutOff ? "bad" : changes ? "warn" : ""}
      />
      <Figure
        name="Clients of this node"
        value={whole(counters["clients.connections"] ?? 0)}
        note={`${bytes(counters["disk.free-bytes"] ?? 0)} of disk free`}
        tone={counters["disk.refusing"] ? "bad" : ""}
      />
    </div>
  );
}

/** This node's release, and the exchange's format level. */
function versionsOf({ counters }: Live): string {
  const release = Object.keys(counters).find((name) => name.startsWith("release."));
  const level = counters["format.level"] ?? 0;
  const highest = counters["format.highest-level"] ?? 0;
  const readiness = level > 0 && highest > level ? `, ready for ${highest}` : "";
  return `${release?.slice("release.".length) ?? "?"}, level ${level || "?"}${readiness}`;
}

function Members({ live, topics }: { live: Live; topics: Topic[] }) {
  const bands = bandsOf(live);
  const led = live.members.map(() => 0);
  for (const leader of live.leadership.leaders) led[leader]!++;
  return (
    <section class="card">
      <h2 class="with-legend">
        Members, and who leads each partition
        <span class="legend">
          <span>One square a partition, beside its usual leader, in the colour of its present one</span>
          <span>
            <i class="swatch changed" /> just changed
          </span>
          <span>
            <i class="swatch leaderless" /> waits for a leader
          </span>
          <span>
            <i class="swatch asleep" /> idle, leader silent
          </span>
        </span>
      </h2>
      {live.members.map((peer, member) => {
        if (peer.hasLeft) return null;
        const [health, tone] = healthOf(peer, member === live.self, live);
        return (
          <div class="member" data-member={peer.name}>
            <div title={peer.address}>
              <i class="swatch" style={{ background: colourOf(member) }} /> <b>{peer.name}</b>
              {member === live.self && <span class="faint"> this node</span>}
              <div>
                <span class={`pill ${tone}`}>{health}</span> <span class="faint">leads {whole(led[member]!)}</span>
              </div>
              {member === live.self && <div class="faint">{versionsOf(live)}</div>}
            </div>
            <Band cells={bands[member]!} most={Math.max(...bands.map((band) => band.length))} {...{ live, topics }} />
          </div>
        );
      })}
    </section>
  );
}

export function OverviewPage({ live, topics }: { live: Live; topics: Topic[] }) {
  const { seconds } = live;
  return (
    <>
      <Figures live={live} />
      <div class="plots">
        <Plot
          title="Messages certified a second"
          seconds={seconds}
          format={short}
          lines={[{ name: "messages", colour: "#2fc6a4", field: "messages" }]}
        />
        <Plot
          title="Time to certify"
          seconds={seconds}
          format={duration}
          lines={[
            { name: "p99", colour: "#a98bfa", field: "batchP99Millis" },
            { name: "median", colour: "#4c9aff", field: "batchMedianMillis" },
            { name: "own clients' mean", colour: "#f083c2", field: "clientMeanMillis" },
          ]}
        />
        <Plot
          title="Leader changes a second"
          seconds={seconds}
          format={short}
          lines={[{ name: "changes", colour: "#e9b949", field: "leaderChanges" }]}
        />
      </div>
      <Members live={live} topics={topics} />
    </>
  );
}
