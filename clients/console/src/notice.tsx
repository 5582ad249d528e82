// The one notice on every page, for the worst thing that the node knows.

import { type Live, presentMembers } from "./live.js";

export function HealthNotice({ live }: { live: Live }) {
  const { quorum, halt, problem, noneToSpare, nearlyFull } = live;
  const members = presentMembers(live);
  const absent = members.filter((member) => !member.isVoting).map((member) => member.name);
  const slow = members.filter((member) => member.isSlow).map((member) => member.name);
  const silent = members.filter((member) => !member.isHeard).map((member) => member.name);
  if (halt) return <p class="notice bad">This group is halted. {halt}</p>;
  if (live.isCutOff) {
    return (
      <p class="notice bad">
        This group is halted, or this node is cut off from it. Publishing needs {quorum} of {members.length} members.
        {silent.length > 0 && ` It does not hear ${silent.join(", ")}.`} <code>tally status</code> asks every member.
      </p>
    );
  }
  if (problem) return <p class="notice warn">This node is not ready. {problem}</p>;
  if (!noneToSpare) return nearlyFull ? <p class="notice warn">This group is nearly full. {nearlyFull}</p> : null;
  return (
    <p class="notice warn">
      This node is well. {noneToSpare}
      {absent.length > 0 && ` Not voting: ${absent.join(", ")}.`}
      {slow.length > 0 && ` Voting late: ${slow.join(", ")}.`}
    </p>
  );
}
