// Checks the files that stand alone: receipts, exports and evidence. See docs/reference/formats.md.

import { checkEvidence } from "./evidence.js";
import { checkExport } from "./export.js";
import { checkReceipt } from "./receipt.js";
import type { Roster } from "./roster.js";
import { MOST_PIECE_BYTES, type Source, sourceOf } from "./source.js";
import type { Examination, Verdict } from "./verdict.js";
import { type Bytes, Invalid, must, Unreadable } from "./wire.js";

export { readRoster } from "./roster-file.js";
export { verifyEd25519 } from "./signature.js";
export type * from "./verdict.js";
export { Invalid, type Roster, type Source };

const LONGEST_FIRST_LINE = "tallystick-evidence-1\n".length;

function readFirstLine(source: Source): string {
  let line = "";
  for (let i = 0; i < LONGEST_FIRST_LINE && !line.endsWith("\n"); i++) line += String.fromCharCode(...source(1));
  return line;
}

function dispatch(source: Source, roster: Roster): Examination {
  const line = readFirstLine(source);
  const rest = () => {
    const bytes = source(MOST_PIECE_BYTES);
    must(line.length + bytes.length <= MOST_PIECE_BYTES, "it is too large");
    return bytes;
  };
  switch (line) {
    case "tallystick-receipt-1\n":
      return checkReceipt(rest(), roster);
    case "tallystick-export-1\n":
      return { verdict: checkExport(source, roster) };
    case "tallystick-evidence-1\n":
      return { verdict: checkEvidence(rest(), roster) };
    default:
      if (/^tallystick-(receipt|export|evidence)-[0-9]+\n?$/.test(line)) throw new Unreadable(line.trim());
      throw new Invalid("it is not a Tallystick receipt, export or piece of evidence");
  }
}

/** As {@link check}, and also gives what a valid receipt holds. */
export function examine(file: Bytes | Source, roster: Roster): Examination {
  try {
    return dispatch(typeof file === "function" ? file : sourceOf(file), roster);
  } catch (error) {
    if (error instanceof Invalid) return { verdict: { valid: false, reason: error.message } };
    throw error;
  }
}

/** Judges a file of any of the three kinds. No input makes it throw. */
export function check(file: Bytes | Source, roster: Roster): Verdict {
  return examine(file, roster).verdict;
}
