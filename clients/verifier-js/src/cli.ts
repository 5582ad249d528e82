#!/usr/bin/env node
// tally-verify ROSTER FILE...   Prints one verdict a line.
// Exits 1 if any is invalid or a period is not whole, 2 if it could not check, 3 if one is not conclusive, and otherwise 0.

import { closeSync, openSync, readFileSync, readSync } from "node:fs";
import { check, Invalid, missingFrom, readRoster, type Source } from "./index.js";
import { useOpenSsl } from "./openssl.js";

function sourceOfFile(descriptor: number): Source {
  return (length) => {
    const bytes = Buffer.allocUnsafe(length);
    let filled = 0;
    for (let read = -1; read !== 0 && filled < length; filled += read) {
      read = readSync(descriptor, bytes, filled, length - filled, null);
    }
    return bytes.subarray(0, filled);
  };
}

function main([rosterFile, ...files]: string[]): number {
  if (!rosterFile || files.length === 0) {
    console.error(
      "Usage: tally-verify ROSTER FILE...\nChecks receipts, exports, periods and evidence against a roster.",
    );
    return 2;
  }
  try {
    const roster = readRoster(readFileSync(rosterFile, "utf8"));
    console.error(`The roster's fingerprint is ${roster.fingerprint}. Compare it with one that you trust.`);
    const verdicts = files.map((file) => {
      const descriptor = openSync(file, "r");
      const verdict = check(sourceOfFile(descriptor), roster);
      closeSync(descriptor);
      console.log(JSON.stringify({ file, ...verdict }));
      return verdict;
    });
    const gaps = verdicts.flatMap((verdict) => (verdict.kind === "period" ? missingFrom(verdict, verdicts) : []));
    for (const { partition, firstOffset, nextOffset } of gaps) {
      console.error(`The period lacks offsets ${firstOffset} to ${BigInt(nextOffset) - 1n} of partition ${partition}.`);
    }
    if (gaps.length > 0 || !verdicts.every((verdict) => verdict.valid)) return 1;
    return verdicts.every((verdict) => verdict.conclusive) ? 0 : 3;
  } catch (error) {
    const { message } = error as Error;
    console.error(error instanceof Invalid ? `${rosterFile} is not a roster: ${message}.` : `Cannot check: ${message}`);
    return 2;
  }
}

useOpenSsl();
process.exitCode = main(process.argv.slice(2));
