// Where this node's clients' slices spent their time: each stage, and the slowest slices that it followed.

import { type Percentiles, type StageSecond, type Topic, type TracedSlice, partitionName, usePolled } from "./api.js";
import { duration, moment } from "./format.js";
import type { Live } from "./live.js";

const POLL_MILLIS = 2000;
const SLOWEST_SHOWN = 20;
const OF_A_SLICE = ["admission", "intake", "propose", "prepare", "commit", "certify", "acknowledge"];
const ALL = [...OF_A_SLICE, "total", "deliver", "peer-inbox", "peer-send", "sync"];

const time = (micros?: number) => (micros === undefined ? "" : duration(micros / 1000));
const median = (values: number[]) => values.sort((a, b) => a - b)[values.length >> 1];

const FIGURES: Record<string, (seconds: Percentiles[]) => number | undefined> = {
  "Usual median": (seconds) => median(seconds.map((second) => second.p50Micros)),
  "Usual p99": (seconds) => median(seconds.map((second) => second.p99Micros)),
  Longest: (seconds) => (seconds.length > 0 ? Math.max(...seconds.map((second) => second.maxMicros)) : undefined),
};

function SliceRow({ slice, live, topics }: { slice: TracedSlice; live: Live; topics: Topic[] }) {
  const longest = Math.max(...Object.values(slice.stageMicros));
  const leader = (member: number, view: number) => `${live.members[member]!.name} (${view})`;
  return (
    <tr>
      <td>{moment(slice.atMillis).slice(11, 19)}</td>
      <td>
        <a href={`#/partition/${slice.partition}`}>{partitionName(topics, slice.partition)}</a>
      </td>
      <td>
        {leader(slice.firstLeader, slice.firstView)}
        {slice.view !== slice.firstView && `, then ${leader(slice.leader, slice.view)}`}
      </td>
      <td class="number">
        {time(slice.totalMicros)}
        {!slice.isAcknowledged && " so far"}
      </td>
      {OF_A_SLICE.map((stage) => (
        <td class={slice.stageMicros[stage] === longest ? "number longest" : "number faint"} data-stage={stage}>
          {time(slice.stageMicros[stage])}
        </td>
      ))}
    </tr>
  );
}

export function Stages({ live, topics }: { live: Live; topics: Topic[] }) {
  const { value: seconds = [], error } = usePolled<StageSecond[]>("stages", POLL_MILLIS);
  const slowest = seconds.flatMap((second) => second.slowest).sort((a, b) => b.totalMicros - a.totalMicros);
  const headings = (stages: string[]) => stages.map((stage) => <th class="number">{stage}</th>);
  return (
    <>
      {error && <p class="notice warn">{error}</p>}
      <section class="card stages">
        <h2>Each stage in the last five minutes</h2>
        <table>
          <tr>
            <th />
            {headings(ALL)}
          </tr>
          {Object.entries(FIGURES).map(([name, figure]) => (
            <tr>
              <td>{name}</td>
              {ALL.map((stage) => (
                <td class="number">{time(figure(seconds.flatMap((second) => second.stages[stage] ?? [])))}</td>
              ))}
            </tr>
          ))}
        </table>
      </section>
      <section class="card stages slowest">
        <h2>The slowest slices in the sample</h2>
        {slowest.length === 0 && <p class="faint">No app has published through this node in the last five minutes.</p>}
        <table>
          <tr>
            <th>Ended (UTC)</th>
            <th>Partition</th>
            <th>Leader (view)</th>
            {headings(["total", ...OF_A_SLICE])}
          </tr>
          {slowest.slice(0, SLOWEST_SHOWN).map((slice) => (
            <SliceRow slice={slice} live={live} topics={topics} />
          ))}
        </table>
      </section>
    </>
  );
}
