// handovers.js FOLDER_OF_VECTORS
//
// Fails unless this verifier gives each hand-over in handovers.json the verdict that the Java one has given it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { judgeHandover, readRoster } from "../src/index.js";
import { useOpenSsl } from "../src/openssl.js";

const read = (...names: string[]) => readFileSync(join(process.argv[2]!, ...names));
const roster = readRoster(read("handovers", "roster.json").toString());
const cases = JSON.parse(read("handovers.json").toString()) as {
  name: string;
  files: Record<string, string>;
  verdict: object;
}[];

useOpenSsl();
for (const { name, files, verdict } of cases) {
  const given = Object.entries(files).map(([name, file]) => ({ name, contents: read("handovers", file) }));
  const { valid, conclusive, periods, partsWithoutProof, rows } = judgeHandover(given, roster);
  const findings = periods.map(({ file, lacks, conclusive, final, hasOlder }) => ({
    file,
    whole: lacks.length === 0,
    conclusive,
    final,
    hasOlder,
  }));
  assert.deepEqual({ name, valid, conclusive, periods: findings, partsWithoutProof, rows }, { name, ...verdict });
}
console.log(`It agreed on ${cases.length} hand-overs.`);
