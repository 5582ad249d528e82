// The verifier's page, both in the console and as a file of its own. Dropped files never leave the browser.

import type { ComponentChildren } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { Invalid, isLeftOutOfAFolder, judgeHandover, readRoster, type Roster } from "../../verifier-js/src/index.js";
import { Summary } from "./handover.js";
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
  contents: Uint8Array;
}

/** What the last drop brought. A roster stays until another is chosen. */
export interface Drops {
  roster?: KnownRoster;
  proofs: Proof[];
  problems: string[];
}

/** Files to check, or else one that the user gives as the roster. */
export type Add = (files: File[], isRoster?: boolean) => void;

async function read(files: File[], isRoster: boolean): Promise<Drops> {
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
      if (isRoster) drops.roster = { roster: readRoster(new TextDecoder().decode(bytes)), origin: visible(file.name) };
      else if (isLeftOut(file, bytes)) continue;
      else if (!isJson(file)) drops.proofs.push({ name: file.webkitRelativePath || file.name, contents: bytes });
      else drops.problems.push(`${visible(file.name)} was ignored. To use it as the roster, choose it below.`);
    } catch (error) {
      const problem =
        error instanceof Invalid
          ? `is not a roster: ${error.message}`
          : "cannot be read. If it is a folder, choose it below";
      drops.problems.push(`${visible(file.name)} ${problem}.`);
    }
  }
  return drops;
}

/** Only the files of a chosen folder have a path. */
const isLeftOut = ({ webkitRelativePath: path }: File, contents: Uint8Array) =>
  path !== "" && isLeftOutOfAFolder({ name: path.slice(path.indexOf("/") + 1), contents });

const isJson = (file: File) => /\.json$/i.test(file.name);

/**
 * Takes files that are dropped anywhere on the page, or given to the function that it returns. The files to check come from a
 * rival, so none of them may become the roster. A drop gives the roster only to a page without one, and only as a lone JSON file.
 */
export function useDrops(hasUsualRoster: boolean, onDrop?: () => void): [Drops, Add] {
  const [drops, setDrops] = useState<Drops>({ proofs: [], problems: [] });
  const hasRoster = useRef(hasUsualRoster);
  const add = async (files: File[], isRoster = !hasRoster.current && files.length === 1 && isJson(files[0]!)) => {
    const next = await read(files, isRoster);
    hasRoster.current ||= next.roster !== undefined;
    setDrops((old) => ({
      ...next,
      roster: next.roster ?? old.roster,
      proofs: isRoster ? old.proofs : next.proofs,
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
  const digits = trusted.replace(/[\s…]/g, "").toLowerCase();
  const isItsStart = roster.fingerprint.startsWith(digits);
  const members = roster.present.members.map((member) => roster.holder(member).name);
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
      {digits && digits !== roster.fingerprint && isItsStart && (
        <p class="warn">That is how it begins. Only all 64 digits show that it is the same.</p>
      )}
      {digits && !isItsStart && <p class="bad">✗ That is not this roster's fingerprint.</p>}
    </section>
  );
}

export function Verify(props: {
  drops: Drops;
  add: Add;
  /** Used until another is chosen. */
  usual?: KnownRoster;
  children?: ComponentChildren;
}) {
  const { proofs, problems } = props.drops;
  const known = props.drops.roster ?? props.usual;
  const roster = known?.roster;
  const handover = useMemo(() => roster && judgeHandover(proofs, roster), [proofs, roster]);
  const choose = (input: HTMLInputElement, isRoster?: true) => {
    props.add([...input.files!], isRoster);
    input.value = "";
  };
  return (
    <div class="narrow">
      <label class="dropzone">
        <strong>
          Drop a receipt, an export or evidence here{known ? "" : ", and the exchange's roster.json by itself"}
        </strong>
        <span class="faint">or click to choose. It is checked in this browser, and sent nowhere.</span>
        <input type="file" multiple onChange={(event) => choose(event.currentTarget)} />
      </label>
      <label class="faint">
        Or check the folder of a period or a copy:{" "}
        <input
          type="file"
          ref={(input) => void (input && (input.webkitdirectory = true))}
          onChange={(event) => choose(event.currentTarget)}
        />
      </label>
      {problems.map((problem) => (
        <p class="notice bad">{problem}</p>
      ))}
      {!known && proofs.length > 0 && (
        <p class="notice warn">Now drop the roster, by itself. Nothing is checked without it.</p>
      )}
      {handover && <Summary {...handover} />}
      {handover?.files.map((file) => (
        <VerdictCard key={file} file={file.name} examination={file} />
      ))}
      {known && <RosterCard {...known} />}
      <label class="faint">
        Choose a roster that you trust: <input type="file" onChange={(event) => choose(event.currentTarget, true)} />
      </label>
      {props.children}
    </div>
  );
}
