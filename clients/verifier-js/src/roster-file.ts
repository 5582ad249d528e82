// "The roster file" in docs/reference/formats.md.

import { hexToBytes } from "@noble/hashes/utils.js";
import { MOST_MEMBERS } from "./certificate.js";
import { applyChange, readEpochProof } from "./changes.js";
import { type Keys, type Member, Roster } from "./roster.js";
import { Domain, H } from "./tree.js";
import { type Bytes, concat, Invalid, isName, must, Reader, same, text, u32 } from "./wire.js";

function field(object: unknown, name: string): unknown {
  must(typeof object === "object" && object !== null, `there is no "${name}"`);
  return (object as Record<string, unknown>)[name];
}

function stringAt(object: unknown, name: string): string {
  const value = field(object, name);
  must(typeof value === "string", `"${name}" is not a text`);
  return value;
}

function listAt(object: unknown, name: string): unknown[] {
  const value = field(object, name);
  must(Array.isArray(value), `"${name}" is not a list`);
  return value;
}

function bytesAt(object: unknown, name: string, length?: number): Bytes {
  const value = field(object, name);
  must(typeof value === "string" && /^[0-9a-f]*$/i.test(value) && value.length % 2 === 0, `"${name}" is not hex`);
  must(length === undefined || value.length === 2 * length, `"${name}" does not have ${length} bytes`);
  return hexToBytes(value);
}

function readMember(json: unknown): Member {
  const name = stringAt(json, "name");
  must(isName(name), "a member's name is not a name");
  return { name, authorityKey: bytesAt(json, "authorityKey", 32) };
}

function readGroup(json: unknown): Keys[] {
  return listAt(json, "nodes").map((node) => ({
    signing: bytesAt(node, "signingKey", 32),
    agreement: bytesAt(node, "agreementKey", 32),
  }));
}

export function exchangeHash(name: string, members: Member[], groups: Keys[][], diskGib?: number): Bytes {
  return H(
    Domain.roster,
    text(name),
    u32(members.length),
    ...members.map((member) => concat(text(member.name), member.authorityKey)),
    u32(groups.length),
    ...groups.map((nodes) => concat(...nodes.flatMap((node) => [node.signing, node.agreement]))),
    ...(diskGib === undefined ? [] : [u32(diskGib)]),
  );
}

/** A comment runs from `//`, outside a string, to the end of its line. */
function withoutComments(file: string): string {
  return file.replace(/("[^"\\]*(?:\\.[^"\\]*)*")|\/\/.*/g, (_, string?: string) => string ?? "");
}

const areDistinct = (values: string[]) => new Set(values).size === values.length;

/**
 * Reads the text of a roster file and checks its changes. Compare the result's fingerprint with one that you trust.
 *
 * @throws Invalid if it is not a roster
 */
export function readRoster(file: string): Roster {
  let json: unknown;
  try {
    json = JSON.parse(withoutComments(file));
  } catch {
    throw new Invalid("it is not JSON");
  }
  const name = stringAt(json, "name");
  must(isName(name), "the exchange's name is not a name");
  must([undefined, 1].includes(field(json, "version") as number), "it is of an unknown version");
  const members = listAt(json, "members").map(readMember);
  const groups = listAt(json, "groups").map(readGroup);
  must(4 <= members.length && members.length <= MOST_MEMBERS, "it does not have 4 to 31 members");
  must(areDistinct(members.map((member) => member.name)), "two members have one name");
  must(groups.length > 0 && groups.length <= 2 ** 16, "it has no groups, or too many");
  must(
    groups.every((nodes) => nodes.length === members.length),
    "a group does not have one node for each member",
  );
  const diskGib = field(json, "diskGib") as number | undefined;
  must(
    diskGib === undefined || (Number.isInteger(diskGib) && 8 <= diskGib && diskGib <= 2 ** 24),
    "its disk is not a size",
  );
  const founding = new Roster(name, exchangeHash(name, members, groups, diskGib), members, groups);
  must(areDistinct(founding.everyKey()), "a key appears twice");
  must(same(founding.exchange, bytesAt(json, "exchange", 32)), "its fingerprint is not that of its contents");

  const changes = field(json, "changes") === undefined ? [] : listAt(json, "changes");
  const proofs = changes.map((change) => Reader.whole(bytesAt(change, "proof"), readEpochProof));
  const roster = proofs.reduce(applyChange, founding);
  must(
    field(json, "epoch") === proofs.length && roster.epoch === proofs.length,
    "its changes do not lead to its epoch",
  );
  return roster;
}
