// The member's nodes in all the groups: how many are ready, and what ails the others.

import { type OwnNode, usePolled } from "./api.js";
import { count } from "./format.js";
import type { Live } from "./live.js";
import { visible } from "./payload.js";

const POLL_MILLIS = 3000;

/** The worst first. */
const STATES: OwnNode["state"][] = [
  "NO_ANSWER",
  "STUCK",
  "GROUP_HALTED",
  "NOT_READY",
  "NEARLY_FULL",
  "NOT_LISTED",
  "READY",
];

const wordsFor = (state: string) => state.toLowerCase().replace("_", " ");

export function OwnNodes({ live }: { live: Live }) {
  const { value: nodes, error } = usePolled<OwnNode[]>("console/nodes", POLL_MILLIS);
  if (!nodes) return error ? <p class="notice warn">{error}</p> : null;
  const byState = STATES.map((state) => nodes.filter((node) => node.state === state)).filter((some) => some.length > 0);
  const unwell = byState.flat().filter((node) => node.state !== "READY" && node.state !== "NOT_LISTED");
  const here = nodes.filter((node) => node.isHere);
  return (
    <section class="card own-nodes">
      {error && <p class="notice warn">{error} What you see is the last that it said.</p>}
      <h2>
        {live.members[live.self]!.name} has {count(nodes.length, "node")}:{" "}
        {byState.map((some) => `${some.length} ${wordsFor(some[0]!.state)}`).join(", ")}
      </h2>
      {here.length > 1 && (
        <p>
          This node hosts several groups. Open the console of group{" "}
          {here.map((node) => (
            <>
              <a href={`?group=${node.group}`}>{node.group}</a>{" "}
            </>
          ))}
        </p>
      )}
      {nodes.some((node) => node.state === "NOT_LISTED") && (
        <p class="faint">
          To see them all, list their HTTP addresses as <code>ownNodes</code> in this node's <code>node.json</code>.
        </p>
      )}
      {unwell.length > 0 && (
        <table>
          <tr>
            <th class="number">Group</th>
            <th>Address</th>
            <th>State</th>
            <th>Problem</th>
          </tr>
          {unwell.map((node) => (
            <tr>
              <td class="number">{node.group}</td>
              <td>{node.address ?? "this node"}</td>
              <td>{wordsFor(node.state)}</td>
              <td>{visible(node.problem ?? "")}</td>
            </tr>
          ))}
        </table>
      )}
    </section>
  );
}
