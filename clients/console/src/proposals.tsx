import type { Proposal } from "./api.js";
import { count, duration, moment } from "./format.js";
import { type Live, presentMembers } from "./live.js";
import { visible } from "./payload.js";

const TONES = { OPEN: "warn", APPROVED: "warn", ENACTED: "good", REJECTED: "bad", FAILED: "bad", EXPIRED: "" };

function ProposalCard({ proposal, live }: { proposal: Proposal; live: Live }) {
  const { state, approvals, rejections } = proposal;
  const silent = presentMembers(live)
    .map((peer) => peer.name)
    .filter((name) => ![...approvals, ...rejections].includes(name));
  return (
    <article class="card proposal">
      <h2 class="with-legend">
        <span>
          Proposal {proposal.number} <span class={`pill ${TONES[state]}`}>{state.toLowerCase()}</span>
        </span>
        <span class="faint">
          by {proposal.proposer}, {moment(proposal.proposedAtMillis)}
        </span>
      </h2>
      {proposal.reason && (
        <blockquote>
          <bdi>{visible(proposal.reason)}</bdi>
        </blockquote>
      )}
      <table>
        <tbody>
          {proposal.differences.map(({ what, before, after }) => (
            <tr>
              <td>{visible(what)}</td>
              <td>
                <span class="faint">{visible(before ?? "(none)")} →</span> {visible(after ?? "(none)")}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {proposal.objection && <p class="bad">It was not carried out: {visible(proposal.objection)}</p>}
      <p class="signers">
        {approvals.map((name) => (
          <span class="pill good">✓ {name}</span>
        ))}
        {rejections.map((name) => (
          <span class="pill bad">✗ {name}</span>
        ))}
        {state === "OPEN" && silent.map((name) => <span class="pill">{name}</span>)}
      </p>
      {state === "OPEN" && (
        <p class="faint">
          It has {approvals.length} of the {live.quorum} approvals that it needs, and expires in{" "}
          {duration(Math.max(0, proposal.expiresAtMillis - live.nowMillis))}. Members vote with{" "}
          <code>tally proposal</code>.
        </p>
      )}
      {state === "APPROVED" && (
        <p class="warn">
          The roster has not changed yet, and the old keys still count. It changes with{" "}
          <code>tally roster enact {proposal.number}</code>, which must come before {moment(proposal.expiresAtMillis)}.
        </p>
      )}
    </article>
  );
}

export function Proposals({ live, proposals, total }: { live: Live; proposals: Proposal[]; total: number }) {
  return (
    <div class="narrow">
      <p class="faint">
        The <a href="#/partition/0">governance log</a> holds {count(total, "proposal")}.
        {total > proposals.length && " These are the open and the newest ones."}
      </p>
      {proposals.map((proposal) => (
        <ProposalCard key={proposal.number} proposal={proposal} live={live} />
      ))}
    </div>
  );
}
