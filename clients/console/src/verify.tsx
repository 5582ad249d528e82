// The verifier's page, both in the console and as a file of its own. Dropped files never leave the browser.

import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { examine, type Examination, Invalid, readRoster, type Roster } from "../../verifier-js/src/index.js";
import { visible } from "./payload.js";
import { VerdictCard } from "./verdict.js";

const MOST_FILES = 50;
const MOST_BYTES = 64 << 20;

export interface KnownRoster {
  roster: Roster;
  origin: string;
}

interface Proof {
  name: string;
  bytes: Uint8Array;
}

/** What the last drop brought. A roster stays until another is dropped. */
export interface Drops {
  roster?: KnownRoster;
  proofs: Proof[];
  problems: string[];
}

async function read(files: File[]): Promise<Drops> {
  const drops: Drops = { proofs: [], problems: [] };
  if (files.length > MOST_FILES || files.reduce((sum, file) => sum + file.size, 0) > MOST_BYTES) {
    drops.problems.push(
      "Nothing was checked. This page takes 50 files and 64 MiB at once. For more, use tally verify.",
    );
    return drops;
  }
  for (const file of files) {
    try {
      const bytes = new Uint8Array(await file.arrayBuffer());
      const start = new TextDecoder().decode(bytes.subarray(0, 256));
      if (!/^\s*(\{|\/\/)/.test(start)) drops.proofs.push({ name: file.name, bytes });
      else drops.roster = { roster: readRoster(new TextDecoder().decode(bytes)), origin: visible(file.name) };
    } catch (error) {
      const problem = error instanceof Invalid ? `is not a roster: ${error.message}` : "cannot be read";
      drops.problems.push(`${visible(file.name)} ${problem}.`);
    }
  }
  return drops;
}

/** Takes files that are dropped anywhere on the page, or given to the function that it returns. */
export function useDrops(onDrop?: () => void): [Drops, (files: File[]) => void] {
  const [drops, setDrops] = useState<Drops>({ proofs: [], problems: [] });
  const add = async (files: File[]) => {
    const next = await read(files);
    const isOnlyRoster = next.roster && next.proofs.length === 0;
    setDrops((old) => ({
      ...next,
      roster: next.roster ?? old.roster,
      proofs: isOnlyRoster ? old.proofs : next.proofs,
    }));
  };
  useEffect(() => {
    window.ondragover = (event) => event.preventDefault();
    window.ondrop = (event) => {
      event.preventDefault();
      onDrop?.();
      void add([...(event.dataTransfer?.files ?? [])]);
    };
  }, []);
  return [drops, add];
}

function RosterCard({ roster, origin }: KnownRoster) {
  const [trusted, setTrusted] = useState("");
  const digits = trusted.replace(/\s/g, "").toLowerCase();
  const members = Array.from({ length: roster.seats }, (_, member) => roster.holder(member).name);
  return (
    <section class="card">
      <h2>
        The roster of <bdi>{visible(roster.name)}</bdi>{" "}
        <span class="faint">
          epoch {roster.epoch}, from <bdi>{origin}</bdi>
        </span>
      </h2>
      <p class="fingerprint">
        {roster.fingerprint.match(/.{8}/g)!.map((part) => (
          <span>{part}</span>
        ))}
      </p>
      <p class="faint">{members.join(" · ")}</p>
      <label>
        Anybody can make up a roster, so compare this fingerprint with one that you trust.
        <input type="text" spellcheck={false} onInput={(event) => setTrusted(event.currentTarget.value)} />
      </label>
      {digits === roster.fingerprint && <p class="good">✓ That is this roster's fingerprint.</p>}
      {digits && digits !== roster.fingerprint && <p class="bad">✗ That is not this roster's fingerprint.</p>}
    </section>
  );
}

export function Verify(props: {
  drops: Drops;
  add: (files: File[]) => void;
  /** Used until another is dropped. */
  usual?: KnownRoster;
  children?: ComponentChildren;
}) {
  const { proofs, problems } = props.drops;
  const known = props.drops.roster ?? props.usual;
  const roster = known?.roster;
  const examinations = useMemo<Examination[]>(
    () => (roster ? proofs.map((proof) => examine(proof.bytes, roster)) : []),
    [proofs, roster],
  );
  const choose = ({ currentTarget }: { currentTarget: HTMLInputElement }) => {
    props.add([...currentTarget.files!]);
    currentTarget.value = "";
  };
  return (
    <div class="narrow">
      <label class="dropzone">
        <strong>Drop a receipt, an export or evidence here{known ? "" : ", and the exchange's roster.json"}</strong>
        <span class="faint">or click to choose. It is checked in this browser, and sent nowhere.</span>
        <input type="file" multiple onChange={choose} />
      </label>
      {problems.map((problem) => (
        <p class="notice bad">{problem}</p>
      ))}
      {!known && proofs.length > 0 && <p class="notice warn">Now drop the roster. Nothing is checked without it.</p>}
      {examinations.map((examination, i) => (
        <VerdictCard file={proofs[i]!.name} examination={examination} />
      ))}
      {known && <RosterCard {...known} />}
      {props.children}
    </div>
  );
}
