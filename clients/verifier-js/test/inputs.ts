// inputs.js SEED COUNT|vectors|limits FOLDER_OF_VECTORS
//
// Prints inputs with this verifier's answers, one JSON object a line, for SecondVerifierTest to put to the Java one.

import { readFileSync, writeSync } from "node:fs";
import { join } from "node:path";
import { check, readRoster, type Roster, verifyEd25519 } from "../src/index.js";
import { verifyByOpenSsl } from "../src/openssl.js";
import { type Bytes, concat, u32 } from "../src/wire.js";
import { Signer } from "./crafted.js";
import { Dice, Flaws } from "./dice.js";
import { ForgedExchange } from "./forged-exchange.js";
import { forgeFile } from "./forged-files.js";
import { filesAtLimits, flawlessExchange } from "./limits.js";

const [seed, count, folder] = process.argv.slice(2) as [string, string, string];
const dice = new Dice(seed);
const flaws = new Flaws(dice);
const rosters = new Map<string, Roster>();

const base64 = (bytes: Bytes) => Buffer.from(bytes).toString("base64");
const read = (name: string) => readFileSync(join(folder, name));

/** Waits for the reader, where `console.log` would queue without limit. */
function print(line: object): void {
  for (let rest = Buffer.from(JSON.stringify(line) + "\n"); rest.length > 0;) rest = rest.subarray(writeSync(1, rest));
}

function judgeFile(sort: string, about: string, file: Bytes, roster: string, rosterFile: () => string): void {
  if (!rosters.has(roster)) {
    rosters.set(roster, readRoster(rosterFile()));
    print({ sort: "roster", roster, text: rosterFile() });
  }
  print({ sort, about, roster, file: base64(file), verdict: check(file, rosters.get(roster)!) });
}

function judgeSignature(sort: string, about: string, key: Bytes, message: Bytes, signature: Bytes): void {
  const verdict = { valid: verifyEd25519(key, message, signature) };
  if (verifyByOpenSsl(key, message, signature) !== verdict.valid) throw new Error(`OpenSSL differs on: ${about}`);
  print({ sort, about, key: base64(key), message: base64(message), signature: base64(signature), verdict });
}

const vectors = (JSON.parse(read("vectors.json").toString()) as { name: string; file: string; roster: string }[]).map(
  ({ name, file, roster }) => ({ name, roster, bytes: read(file), rosterFile: () => read(roster).toString() }),
);

function damage(file: Bytes): Bytes {
  const at = dice.below(file.length + 1);
  const length = dice.pick([1, 1, 2, 4, 32, 112]);
  const replace = (cut: number, put: Bytes) => concat(file.subarray(0, at), put, file.subarray(at + cut));
  const pieceOf = (other: Bytes) => other.subarray(dice.below(other.length + 1)).subarray(0, length);
  return dice.pick([
    () => replace(1, Uint8Array.of((file[at] ?? 0) ^ (1 << dice.below(8)))),
    () => replace(1, Uint8Array.of((file[at] ?? 0) + dice.pick([1, -1]))),
    () => replace(1, dice.bytes(1)),
    () => replace(4, u32(dice.pick([0, 1, 256, 2 ** 31 - 1, 2 ** 31, 2 ** 32 - 1]))),
    () => replace(length, new Uint8Array()),
    () => replace(0, dice.bytes(length)),
    () => replace(length, pieceOf(file)),
    () => replace(file.length, dice.oneIn(2) ? new Uint8Array() : dice.pick(vectors).bytes.subarray(at)),
  ])();
}

function damagedVector(): void {
  const { name, roster, bytes, rosterFile } = dice.pick(vectors);
  judgeFile("damaged", name, dice.oneIn(4) ? damage(damage(bytes)) : damage(bytes), roster, rosterFile);
}

function forgedFile(): void {
  const seats = dice.pick([4, 4, 4, 4, 5, 7]);
  flaws.nextFile();
  const file = forgeFile(new ForgedExchange(seats, dice, flaws));
  const about = [...flaws.made].join(" and ") || "no flaw";
  judgeFile("forged", about, file, `forged-${seats}`, () => new ForgedExchange(seats, dice, flaws).rosterFile());
}

function craftedSignature(): void {
  const signer = Signer.named(`signer ${dice.below(4)}`);
  const key = dice.oneIn(2) ? signer.key : signer.craftKey(dice);
  const message = dice.bytes(dice.below(40));
  judgeSignature("crafted", "a crafted signature", key, message, signer.craftSignature(dice, message, key));
}

if (count === "limits") {
  for (const { sort, about, file } of filesAtLimits()) {
    judgeFile(sort, about, file, "forged-4", () => flawlessExchange().rosterFile());
  }
} else if (count === "vectors") {
  for (const { name, bytes, roster, rosterFile } of vectors) judgeFile("vector", name, bytes, roster, rosterFile);
  for (const { name, key, message, signature } of JSON.parse(read("ed25519.json").toString())) {
    judgeSignature("vector", name, Buffer.from(key, "hex"), Buffer.from(message, "hex"), Buffer.from(signature, "hex"));
  }
} else {
  for (let i = 0; i < Number(count); i++) {
    (i % 10 === 0 ? forgedFile : i % 20 === 1 ? craftedSignature : damagedVector)();
  }
}
