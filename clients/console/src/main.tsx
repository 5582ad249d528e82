// The console: its frame, and which page the address asks for.

import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { readRoster } from "../../verifier-js/src/index.js";
import { ask, type Governance, usePolled } from "./api.js";
import { ChainView } from "./chain.js";
import { EvidenceView } from "./evidence.js";
import { type Live, useLive } from "./live.js";
import { Logo } from "./logo.js";
import { HealthNotice } from "./notice.js";
import { OverviewPage } from "./overview.js";
import { OwnNodes } from "./own-nodes.js";
import { visible } from "./payload.js";
import { Proposals } from "./proposals.js";
import { Stages } from "./stages.js";
import { TopicView, Topics } from "./topics.js";
import { type KnownRoster, useDrops, Verify } from "./verify.js";

const TABS = ["overview", "nodes", "stages", "topics", "governance", "evidence", "verify"];
const GOVERNANCE_POLL_MILLIS = 5000;

function useAddress(): string[] {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    window.onhashchange = () => setHash(location.hash);
    setHash(location.hash);
  }, []);
  return hash.slice(2).split("/");
}

/** The node's roster, whose changes are checked here like anybody's. */
function useRoster(live: Live): KnownRoster | undefined {
  const [known, setKnown] = useState<KnownRoster>();
  useEffect(() => {
    let retry: number;
    const load = () =>
      ask("roster.json")
        .then(async (response) => setKnown({ roster: readRoster(await response.text()), origin: "this node" }))
        .catch(() => (retry = window.setTimeout(load, 2000)));
    void load();
    return () => clearTimeout(retry);
  }, [live.fingerprint, live.epoch]);
  return known;
}

function Console({ live, error }: { live: Live; error?: string }) {
  const [first, subject = "", upTo] = useAddress();
  const page = first || "overview";
  const governance = usePolled<Governance>("console/governance", GOVERNANCE_POLL_MILLIS, live.governanceHeight);
  const { topics = [], proposals = [], proposalCount = 0 } = governance.value ?? {};
  const roster = useRoster(live);
  const [drops, add] = useDrops(true, () => (location.hash = "#/verify"));
  const badges: Record<string, number> = {
    governance: proposals.filter((proposal) => proposal.state === "OPEN" || proposal.state === "APPROVED").length,
    evidence: live.cases,
  };
  const currentTab = page === "partition" ? "topics" : page;
  return (
    <>
      <header>
        <Logo />
        <h1>
          <bdi>{visible(live.exchange)}</bdi>
        </h1>
        <nav>
          {TABS.filter((tab) => tab !== "nodes" || live.groups > 1).map((tab) => (
            <a href={`#/${tab}`} aria-current={tab === currentTab ? "page" : undefined}>
              {tab}
              {!!badges[tab] && <span class={`badge ${tab}`}>{badges[tab]}</span>}
            </a>
          ))}
        </nav>
        <span class="whose faint">
          as seen by <b>{live.members[live.self]!.name}</b>
          {live.groups > 1 && ` in group ${live.group}`} · roster{" "}
          <a href="#/verify" title={live.fingerprint}>
            <code>{live.fingerprint.slice(0, 16)}…</code>
          </a>
        </span>
      </header>
      <main class={error && page !== "verify" ? "stale" : ""}>
        {error && <p class="notice bad">{error} What you see is the last that it said.</p>}
        {!error && <HealthNotice live={live} />}
        {!error && governance.error && <p class="notice warn">Cannot read the governance log. {governance.error}</p>}
        {!TABS.includes(currentTab) && (
          <p class="notice">
            There is no such page. Go to the <a href="#/overview">overview</a>.
          </p>
        )}
        {page === "overview" && <OverviewPage live={live} topics={topics} />}
        {page === "nodes" && <OwnNodes live={live} />}
        {page === "stages" && <Stages live={live} topics={topics} />}
        {page === "topics" && governance.value && !subject && <Topics topics={topics} />}
        {page === "topics" && governance.value && subject && <TopicView live={live} topics={topics} name={subject} />}
        {page === "partition" && <ChainView live={live} topics={topics} partition={Number(subject)} upTo={upTo} />}
        {page === "governance" && governance.value && (
          <Proposals live={live} proposals={proposals} total={proposalCount} />
        )}
        {page === "evidence" && <EvidenceView cases={live.cases} roster={roster?.roster} />}
        {page === "verify" && (
          <Verify drops={drops} add={add} usual={roster}>
            <p class="faint">
              This node served the code that does the checking. To rely on no node, keep the{" "}
              <a href="verifier.html" download>
                verifier as one file
              </a>{" "}
              and the{" "}
              <a href="roster.json" download>
                roster
              </a>
              , and compare both with another member's.
            </p>
          </Verify>
        )}
      </main>
    </>
  );
}

function App() {
  const { live, error } = useLive();
  return live ? <Console live={live} error={error} /> : <main>{error && <p class="notice bad">{error}</p>}</main>;
}

render(<App />, document.body.appendChild(document.createElement("div")));
