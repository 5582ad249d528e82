import { useState } from "preact/hooks";
import { partitionId, placeIn, type Topic } from "./api.js";
import { bytes, colourOf, count, duration, whole } from "./format.js";
import { Band, cellsOf } from "./leader-map.js";
import type { Live } from "./live.js";

const MOST_ROWS = 200;
const UNLIMITED = 2 ** 60;

function retentionOf({ retentionMillis, retentionBytes, leastMillis }: Topic): string {
  const time = retentionMillis < UNLIMITED ? [duration(retentionMillis)] : [];
  const size = retentionBytes < UNLIMITED ? [bytes(retentionBytes)] : [];
  const least = leastMillis > 0 ? `, but at least ${duration(leastMillis)}` : "";
  return [...time, ...size].join(" or ") + least || "for ever";
}

function TopicTable({ topics }: { topics: Topic[] }) {
  return (
    <table>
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
  const found = topics.filter((topic) => topic.name.toLowerCase().includes(search.toLowerCase()));
  return (
    <section class="card">
      <h2 class="with-legend">
        {count(topics.length, "topic")}
        <input type="search" placeholder="Find a topic" onInput={(event) => setSearch(event.currentTarget.value)} />
      </h2>
      <TopicTable topics={found.slice(0, MOST_ROWS)} />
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
      <section class="card">
        <h2 class="with-legend">
          {count(cells.length, "partition")} in this group, by leader
          <span class="legend">
            {live.members.map((peer, member) => (
              <span>
                <i class="swatch" style={{ background: colourOf(member) }} /> {peer.name}
              </span>
            ))}
          </span>
        </h2>
        <Band cells={cells} most={cells.length} height={400} live={live} topics={topics} />
        <form onSubmit={open}>
          <label>
            Click one to see its chain, or give its number:{" "}
            <input name="index" type="number" min={0} max={topic.partitions - 1} required />
          </label>
        </form>
      </section>
    </>
  );
}
