// The evidence that the node holds. An accusation is grave, so the browser checks each file for itself.

import { useEffect, useState } from "preact/hooks";
import { examine, type Examination, type Roster } from "../../verifier-js/src/index.js";
import { ask, inGroup, type Case, usePolled } from "./api.js";
import { visible } from "./payload.js";
import { VerdictCard } from "./verdict.js";

const POLL_MILLIS = 10_000;

/** Files are fetched and checked one after another, so that many of them freeze neither the node's port nor the page. */
let queue: Promise<unknown> = Promise.resolve();

function CaseCard({ id, charge, roster }: Case & { roster: Roster }) {
  const [examination, setExamination] = useState<Examination>();
  const [error, setError] = useState<string>();
  const path = `console/evidence/${encodeURIComponent(id)}`;
  useEffect(() => {
    queue = queue
      .then(() => ask(path))
      .then(async (response) => setExamination(examine(new Uint8Array(await response.arrayBuffer()), roster)))
      .catch((error: Error) => setError(error.message));
  }, [path, roster]);
  return (
    <section class="card">
      <h2 class="with-legend charge">
        {visible(charge)}
        <a href={inGroup(path)} download={id}>
          Save
        </a>
      </h2>
      {examination && <VerdictCard file="checked in this browser" examination={examination} />}
      {error && !examination && <p class="notice warn">It was not checked. {error}</p>}
    </section>
  );
}

export function EvidenceView({ cases, roster }: { cases: number; roster?: Roster }) {
  const { value, error } = usePolled<Case[]>("console/evidence", POLL_MILLIS, cases);
  return (
    <div class="narrow">
      {error && <p class="notice warn">{error}</p>}
      {!error && value?.length === 0 && <p class="notice good">This node holds no evidence against any member.</p>}
      <p class="faint">
        A member that signs two conflicting things leaves a small file that proves it to anybody who has the roster. An
        honest member never does. To check one offline: <code>tally verify FILE --roster roster.json</code>
      </p>
      {roster && value?.map((found) => <CaseCard key={found.id} {...found} roster={roster} />)}
    </div>
  );
}
