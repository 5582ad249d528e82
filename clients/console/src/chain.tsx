// One partition's chain of batches, newest first, with who signed each.

import { type ChainPage, type Link, partitionName, placeIn, type Topic, topicOf, usePolled } from "./api.js";
import { bytes, colourOf, count, moment, whole } from "./format.js";
import type { Live } from "./live.js";
import { Payload } from "./payload.js";

const POLL_MILLIS = 1500;
const PAUSED_POLL_MILLIS = 30_000;

const fromBase64 = (text: string) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));

function Signers({ batch }: { batch: Link }) {
  return (
    <div class="signers">
      {batch.members.map((name, member) =>
        name === "" ? null : batch.signers.includes(member) ? (
          <span class="signer signed" style={{ borderColor: colourOf(member) }}>
            {name}
          </span>
        ) : (
          <span class="signer" title="Not in this node's certificate, which needs only a quorum">
            {name}
          </span>
        ),
      )}
    </div>
  );
}

function Batch({ batch, isGovernance }: { batch: Link; isGovernance: boolean }) {
  const unlisted = batch.records - batch.messages.length;
  return (
    <li>
      <div class="with-legend">
        <span>
          <b>Height {whole(batch.height)}</b> <code title={batch.hash}>{batch.hash.slice(0, 12)}</code>{" "}
          <span class="faint">
            after <code title={batch.parent}>{batch.parent.slice(0, 12)}</code> · {moment(batch.timeMillis)} ·{" "}
            {batch.records ? count(batch.records, "message") : "a checkpoint"}, {bytes(batch.bytes)}
            {batch.certifiedAtHeight > batch.height && ` · signed at ${whole(batch.certifiedAtHeight)}`}
          </span>
        </span>
        <Signers batch={batch} />
      </div>
      {batch.messages.map(({ offset, publisher, length, start }) => (
        <div class="message">
          <span class="faint">
            {offset} · {publisher}
          </span>
          <span>
            {start === null ? (
              bytes(length)
            ) : (
              <Payload start={fromBase64(start)} length={length} isCommand={isGovernance} />
            )}
          </span>
        </div>
      ))}
      {unlisted > 0 && <div class="message faint">and {whole(unlisted)} more</div>}
    </li>
  );
}

export function ChainView(props: { live: Live; topics: Topic[]; partition: number; upTo?: string }) {
  const { live, topics, partition } = props;
  const upTo = props.upTo && Number(props.upTo);
  const path = `console/chain?partition=${partition}${upTo ? `&upTo=${upTo}` : ""}`;
  const { value: page, error } = usePolled<ChainPage>(path, upTo ? PAUSED_POLL_MILLIS : POLL_MILLIS);
  const leader = live.members[live.leadership.leaders[live.leadership.partitions.indexOf(partition)] ?? -1];
  const topic = topicOf(topics, partition);
  const group = topic ? placeIn(topic, partition)!.group : live.group;
  const oldest = page?.batches.at(-1)?.height ?? 0;
  const here = `#/partition/${partition}`;
  if (group !== live.group)
    return <p class="notice">Group {group} holds this partition. Use a console of that group.</p>;
  return (
    <section class="card">
      <h2 class="with-legend">
        <span>
          {partitionName(topics, partition)}{" "}
          <span class="faint">
            ID {partition}
            {leader && `, led by ${leader.name}`}
          </span>
        </span>
        {page && (
          <span class="legend">
            {upTo ? (
              <a href={here}>Follow the newest</a>
            ) : (
              page.height > 0 && <a href={`${here}/${page.height}`}>Pause</a>
            )}
            {oldest > page.trimmedHeight + 1 && <a href={`${here}/${oldest - 1}`}>Older</a>}
          </span>
        )}
      </h2>
      {error && <p class="notice warn">{error}</p>}
      {page?.height === 0 && <p class="faint">Nothing has been published here yet.</p>}
      <ol class="chain">
        {page?.batches.map((batch) => (
          <Batch key={batch.height} batch={batch} isGovernance={partition === 0} />
        ))}
      </ol>
      {!!page?.trimmedHeight && <p class="faint">Batches up to height {whole(page.trimmedHeight)} have expired.</p>}
      {page?.batches.some((batch) => batch.messages[0]?.start === null) && (
        <p class="faint">
          To see what messages contain, set <code>"console": "messages"</code> in this node's configuration.
        </p>
      )}
    </section>
  );
}
