import { useState } from "preact/hooks";
import { partitionId, placeIn, type Topic, usePolled } from "./api.js";
import { bytes, colourOf, count, duration, whole } from "./format.js";
import { Band, cellsOf } from "./leader-map.js";
import type { Live } from "./live.js";

const MOST_ROWS = 200;
const COUNT_POLL_MILLIS = 3000;
const UNLIMITED = 2 ** 60;

function retentionOf({ retentionMillis, retentionBytes, leastMillis }: Topic): string {
  const time = retentionMillis < UNLIMITED ? [duration(retentionMillis)] : [];
  const size = retentionBytes < UNLIMITED ? [bytes(retentionBytes)] : [];
  const least = leastMillis > 0 ? `, but at least ${duration(leastMillis)}` : "";
  return [...time, ...size].join(" or ") + least || "for ever";
}

function TopicTable({ topics }: { topics: Topic[] }) {
  return (
    <table class="topics">
      <thead>
        <tr>
          <th>Topic</th>
          <th class="number">Partitions</th>
          <th>Groups</th>
          <th>Kept</th>
          <th>Owner</th>
          <th>Publishers</th>
          <th>Readers</th>
        </tr>
      </thead>
      <tbody>
        {topics.map((topic) => (
          <tr key={topic.name}>
            <td>
              <a href={`#/topics/${topic.name}`}>{topic.name}</a>{" "}
              {!topic.mayRead && <span class="pill">closed to this console</span>}
            </td>
            <td class="number">{whole(topic.partitions)}</td>
            <td>{topic.groups.join(", ")}</td>
            <td>{retentionOf(topic)}</td>
            <td>{topic.owner}</td>
            <td>{topic.publishers}</td>
            <td>{topic.readers}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

export function Topics({ topics }: { topics: Topic[] }) {
  const [search, setSearch] = useState("");
  const found = topics.filter((topic) => topic.name.toLowerCase().includes(search.trim().toLowerCase()));
  return (
    <section class="card">
      <h2 class="with-legend">
        {count(topics.length, "topic")}
        <input type="search" placeholder="Find a topic" onInput={(event) => setSearch(event.currentTarget.value)} />
      </h2>
      <TopicTable topics={found.slice(0, MOST_ROWS)} />
      {found.length === 0 && topics.length > 0 && <p class="faint">No topic has that in its name.</p>}
      {found.length > MOST_ROWS && (
        <p class="faint">And {whole(found.length - MOST_ROWS)} more. Search to find them.</p>
      )}
      {topics.length === 0 && (
        <p class="faint">
          To make one: <code>./tally topic create NAME --partitions 12</code>
        </p>
      )}
    </section>
  );
}

/** Of the partitions in this group. */
function Counts({ topic, hosted }: { topic: Topic; hosted: number[] }) {
  const path = `console/counts?partition=${partitionId(topic, 0)}`;
  const { value: counts, error } = usePolled<Record<number, number>>(path, COUNT_POLL_MILLIS);
  if (!counts) return error ? <p class="notice warn">{error}</p> : null;
  const held = hosted.filter((partition) => counts[partition]);
  const isAll = hosted.every((partition) => partition in counts);
  return (
    <section class="card counts">
      <h2>
        {!isAll && "At least "}
        {count(
          held.reduce((sum, partition) => sum + counts[partition]!, 0),
          "message",
        )}{" "}
        kept, in {whole(held.length)} of {count(hosted.length, "partition")}
      </h2>
      <div class="legend">
        {held.slice(0, MOST_ROWS).map((partition) => (
          <span>
            <a href={`#/partition/${partition}`}>Partition {placeIn(topic, partition)!.index}</a>:{" "}
            <b>{whole(counts[partition]!)}</b>
          </span>
        ))}
        {held.length > MOST_ROWS && <span>and {whole(held.length - MOST_ROWS)} more</span>}
      </div>
    </section>
  );
}

export function TopicView({ live, topics, name }: { live: Live; topics: Topic[]; name: string }) {
  const topic = topics.find((topic) => topic.name === name);
  if (!topic) return <p class="notice">This node knows no such topic.</p>;
  const cells = cellsOf(live).filter(({ partition }) => placeIn(topic, partition));
  const open = (event: Event) => {
    event.preventDefault();
    const index = new FormData(event.currentTarget as HTMLFormElement).get("index");
    location.hash = `#/partition/${partitionId(topic, Number(index))}`;
  };
  return (
    <>
      <section class="card">
        <TopicTable topics={[topic]} />
      </section>
      {topic.mayRead && <Counts topic={topic} hosted={cells.map(({ partition }) => partition).sort((a, b) => a - b)} />}
      <section class="card">
        <h2 class="with-legend">
          {count(cells.length, "partition")} in this group, by leader
          <span class="legend">
            {live.members.map(
              (peer, member) =>
                !peer.hasLeft && (
                  <span>
                    <i class="swatch" style={{ background: colourOf(member) }} /> {peer.name}
                  </span>
                ),
            )}
          </span>
        </h2>
        <Band cells={cells} most={cells.length} height={400} live={live} topics={topics} />
        <form onSubmit={open}>
          <label>
            Click one to see its chain, or give its number:{" "}
            <input name="index" type="number" min={0} max={topic.partitions - 1} required />
          </label>{" "}
          <button>Show</button>
        </form>
      </section>
    </>
  );
}
