#!/usr/bin/env node
// tally-verify ROSTER FILE|FOLDER...   Prints one verdict a line: for each file, and then for each period as a whole.
// Exits 1 if any is invalid or a period is not whole, 2 if it could not check, 3 if one is not conclusive, and otherwise 0.

import { closeSync, existsSync, openSync, readdirSync, readFileSync, readSync, statSync } from "node:fs";
import { dirname, join, normalize, sep } from "node:path";
import {
  type GivenFile,
  Invalid,
  isLeftOutOfAFolder,
  type JudgedFiles,
  judgeHandover,
  readRoster,
  type Source,
} from "./index.js";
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

function fileAt(path: string, name = path): GivenFile {
  const lend = <T>(use: (source: Source) => T): T => {
    const descriptor = openSync(path, "r");
    try {
      return use(sourceOfFile(descriptor));
    } finally {
      closeSync(descriptor);
    }
  };
  // A pipe can be read only once.
  return { name: name.replaceAll(sep, "/"), contents: statSync(path).isFile() ? lend : readFileSync(path) };
}

/** A rival's folder may hold a pipe, which would never end. */
function pathsIn(folder: string, below = ""): string[] {
  return readdirSync(join(folder, below)).flatMap((entry) => {
    const name = join(below, entry);
    const path = join(folder, name);
    const kind = statSync(path);
    if (kind.isDirectory()) return pathsIn(folder, name);
    if (!kind.isFile()) throw new Error(`${path} is not a file.`);
    return isLeftOutOfAFolder(fileAt(path, name)) ? [] : [path];
  });
}

function pathsOf(given: string): string[] {
  if (!statSync(given).isDirectory()) return [normalize(given)];
  const paths = pathsIn(given).sort();
  if (paths.length === 0) throw new Error(`${given} holds no file.`);
  return paths;
}

const withItsKeys = (path: string) => [path, ...[`${path}.keys`].filter(existsSync)];

function print({ files, periods, partsWithoutProof }: JudgedFiles): void {
  for (const { name, verdict } of files) console.log(JSON.stringify({ file: name, ...verdict }));
  const folderOf = (file: number) => dirname(files[file]!.name);
  const say = (file: string, fields: object) => console.log(JSON.stringify({ file, kind: "period-folder", ...fields }));
  const sayLack = (file: string, lack: string) =>
    say(file, { valid: false, conclusive: false, reason: `it lacks ${lack}` });
  for (const { file, lacks, conclusive, final } of periods) {
    for (const lack of lacks) sayLack(folderOf(file), lack);
    if (lacks.length === 0) say(folderOf(file), { valid: true, conclusive, final });
  }
  for (const folder of new Set(partsWithoutProof.map(folderOf))) {
    sayLack(folder, "a valid whole.period for each part, so nothing shows that its exports are all");
  }
}

function main([rosterFile, ...files]: string[]): number {
  if (!rosterFile || files.length === 0) {
    console.error(
      "Usage: tally-verify ROSTER FILE|FOLDER...\nChecks receipts, exports, periods and evidence against a roster.",
    );
    return 2;
  }
  try {
    const roster = readRoster(readFileSync(rosterFile, "utf8"));
    console.error(`The roster's fingerprint is ${roster.fingerprint}. Compare it with one that you trust.`);
    const handover = judgeHandover(
      [...new Set(files.flatMap(pathsOf).flatMap(withItsKeys))].map((path) => fileAt(path)),
      roster,
    );
    print(handover);
    return !handover.valid ? 1 : handover.conclusive ? 0 : 3;
  } catch (error) {
    const { message } = error as Error;
    console.error(error instanceof Invalid ? `${rosterFile} is not a roster: ${message}.` : `Cannot check: ${message}`);
    return 2;
  }
}

useOpenSsl();
process.exitCode = main(process.argv.slice(2));
