// Checks the files that stand alone: receipts, exports, periods and evidence. See docs/reference/formats.md.

import { checkEvidence } from "./evidence.js";
import { checkExport, nextPiece, type OnBatch } from "./export.js";
import { checkPeriod } from "./period.js";
import { checkReceipt } from "./receipt.js";
import { checkRenewed } from "./renewal.js";
import type { Roster } from "./roster.js";
import { MOST_PIECE_BYTES, type Source, sourceOf } from "./source.js";
import type { Examination, Verdict } from "./verdict.js";
import { type Bytes, Invalid, must, NeedsLaterRoster, Unreadable } from "./wire.js";

const ANY_FIRST_LINE = /^tallystick-(receipt|export|evidence|period|renewed)-[0-9]+\n?$/;
const LONGEST_FIRST_LINE = "tallystick-evidence-1\n".length;

function readFirstLine(source: Source): string {
  let line = "";
  for (let i = 0; i < LONGEST_FIRST_LINE && !line.endsWith("\n"); i++) line += String.fromCharCode(...source(1));
  return line;
}

/** Tells a period by its first line, also behind a renewal. */
export function isAPeriod(source: Source): boolean {
  let line = readFirstLine(source);
  if (line === "tallystick-renewed-1\n") {
    try {
      nextPiece(source);
    } catch (error) {
      if (error instanceof Invalid) return false;
      throw error;
    }
    line = readFirstLine(source);
  }
  return line.startsWith("tallystick-period-");
}

/** Whether it begins like one of these files, of any version. */
export const beginsLikeOne = (source: Source): boolean => ANY_FIRST_LINE.test(readFirstLine(source));

export function dispatch(source: Source, roster: Roster, onBatch?: OnBatch): Examination {
  const line = readFirstLine(source);
  return line === "tallystick-renewed-1\n"
    ? checkRenewed(source, roster, (original, then) => checkOriginal(original, then, onBatch))
    : checkOriginal(source, roster, onBatch, line);
}

function checkOriginal(source: Source, roster: Roster, onBatch?: OnBatch, line = readFirstLine(source)): Examination {
  const rest = () => {
    const bytes = source(MOST_PIECE_BYTES);
    must(line.length + bytes.length <= MOST_PIECE_BYTES, "it is too large");
    return bytes;
  };
  switch (line) {
    case "tallystick-receipt-1\n":
      return checkReceipt(rest(), roster);
    case "tallystick-export-1\n":
      return checkExport(source, roster, onBatch);
    case "tallystick-period-1\n":
      return checkPeriod(rest(), roster, 1);
    case "tallystick-period-2\n":
      return checkPeriod(rest(), roster, 2);
    case "tallystick-evidence-1\n":
      return { verdict: checkEvidence(rest(), roster) };
    default:
      if (ANY_FIRST_LINE.test(line)) throw new Unreadable(line.trim());
      throw new Invalid("it is not a Tallystick receipt, export or piece of evidence");
  }
}

/** As {@link check}, and also gives what a valid receipt holds. */
export function examine(file: Bytes | Source, roster: Roster): Examination {
  return unlessInvalid(() => dispatch(typeof file === "function" ? file : sourceOf(file), roster));
}

export function unlessInvalid(examination: () => Examination): Examination {
  try {
    return examination();
  } catch (error) {
    if (error instanceof Invalid)
      return { verdict: { valid: false, reason: error.message }, needsLaterRoster: error instanceof NeedsLaterRoster };
    throw error;
  }
}

/** Judges a file of any kind. No input makes it throw. */
export function check(file: Bytes | Source, roster: Roster): Verdict {
  return examine(file, roster).verdict;
}
