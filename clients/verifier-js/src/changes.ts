// "Roster changes" in docs/reference/formats.md: the proofs that lead from one epoch to the next, and charters.

import { checkCertificate, MOST_MEMBERS, type QuorumProof, readQuorumProof } from "./certificate.js";
import { type Batch, readBatch } from "./log.js";
import type { Keys, Member, Roster } from "./roster.js";
import { signedBytes, verifyEd25519 } from "./signature.js";
import { Domain, H } from "./tree.js";
import { type Bytes, hex, isName, must, NeedsLaterRoster, Reader, same, u8 } from "./wire.js";

const MOST_EPOCHS = 2 ** 24 - 1;
const NAMES_AN_EPOCH = 2 ** 30;
const MOST_NODES = 1000;
const FEWEST_MEMBERS = 4;
const MOST_ENACTMENT_BYTES = 131_072;
const REASON = /^[\u0020-\u007e\u00a0-\u061b\u061d-\u1fff\u2070-\ud7ff]{0,500}$/;

export interface EpochProof {
  epoch: number;
  batch: Batch;
  certificate: QuorumProof;
}

export interface Charter {
  group: number;
  generation: number;
  /** One for each member of that generation. */
  nodes: Keys[];
  signed: Bytes;
  signatures: Bytes[];
}

export interface Setting {
  /** The earliest that the verifier's own roster may be of. */
  neededEpoch: number;
  changes: EpochProof[];
  charter: Charter | undefined;
}

function readNode(reader: Reader): Keys {
  const keys = { signing: reader.key(), agreement: reader.key() };
  reader.times(2, () => {
    const start = reader.position;
    reader.text();
    const hostBytes = reader.position - start - 2;
    must(1 <= hostBytes && hostBytes <= 255 && reader.u16() !== 0, "an address is malformed");
  });
  return keys;
}

export function readCharter(reader: Reader): Charter {
  const start = reader.position;
  const first = reader.u16();
  const [generation, group] = first === 0 ? [reader.u8(), reader.u16()] : [0, first];
  must(group !== 0 && (first !== 0 || generation !== 0), "a charter is for group 0");
  const nodes = reader.list(FEWEST_MEMBERS, MOST_MEMBERS, readNode);
  const signed = reader.since(start);
  return { group, generation, nodes, signed, signatures: reader.list(0, MOST_MEMBERS, () => reader.sig()) };
}

export function readEpochProof(reader: Reader): EpochProof {
  return { epoch: reader.u32(), batch: readBatch(reader), certificate: readQuorumProof(reader, true) };
}

export function readSetting(reader: Reader): Setting {
  const first = reader.u32();
  const neededEpoch = Math.max(0, first - NAMES_AN_EPOCH);
  must((neededEpoch || first) <= MOST_EPOCHS, "an epoch is out of range");
  return {
    neededEpoch,
    changes: reader.times(neededEpoch ? 0 : first, readEpochProof),
    charter: reader.option(readCharter),
  };
}

/** An empty name stands for all of it where the seat's member leaves. */
function readSeatTerms(reader: Reader) {
  const name = reader.text();
  if (name === "") return { holder: undefined, keepsCredentials: false, nodes: [] };
  must(isName(name), "a name has characters or a length that names may not have");
  return {
    holder: { name, authorityKey: reader.key() },
    keepsCredentials: reader.bool(),
    nodes: reader.list(0, MOST_NODES, () => ({ group: reader.u16(), keys: readNode(reader) })),
  };
}

function readSeatMotion(reader: Reader) {
  const start = reader.position;
  reader.take(1 + 8); // proposer, nonce
  const expiresAtMillis = reader.u64();
  must(REASON.test(reader.text()), "a motion's reason is too long, or has hidden characters");
  must(reader.u32() === 1 && reader.u8() === 32, "a motion is not for one change of a seat");
  return {
    expiresAtMillis,
    epoch: reader.u32(),
    member: reader.u8(),
    ...readSeatTerms(reader),
    hash: H(Domain.motion, reader.since(start)),
  };
}

type SeatMotion = ReturnType<typeof readSeatMotion>;

function readApproval(reader: Reader) {
  must(reader.u8() === 4, "an approval is not a vote");
  const motion = reader.hash();
  const member = reader.u8();
  must(reader.u8() === 1, "a vote does not approve");
  return { motion, member, signature: reader.sig() };
}

function readEnactment(reader: Reader) {
  must(reader.u8() === 32, "the record is not an enactment");
  return { motion: readSeatMotion(reader), approvals: reader.list(0, MOST_MEMBERS, readApproval) };
}

/** Rule 6. */
function checkNewKeys(roster: Roster, motion: SeatMotion, holder: Member): void {
  const used = new Set<string>();
  const claim = (key: Bytes) => {
    must(!used.has(hex(key)) && !roster.hasUsed(hex(key)), "a change brings back a key that has been used");
    used.add(hex(key));
  };
  const present = motion.member === roster.seats ? undefined : roster.holder(motion.member);
  const isNewHolder = holder.name !== present?.name;
  if (isNewHolder) {
    const isNameTaken = roster.everyHolder().some((other) => other.name === holder.name);
    must(!isNameTaken && !motion.keepsCredentials, "a new member takes over a name or credentials");
  }
  if (isNewHolder || !same(holder.authorityKey, present.authorityKey)) claim(holder.authorityKey);
  motion.nodes.forEach(({ group, keys }, i) => {
    must(group > (motion.nodes[i - 1]?.group ?? -1), "a change's nodes are out of order");
    const now = roster.keysOf(group, motion.member);
    if (!now || !same(now.signing, keys.signing) || !same(now.agreement, keys.agreement)) claim(keys.signing);
  });
}

export function applyChange(roster: Roster, { epoch, batch, certificate }: EpochProof): Roster {
  if (epoch <= roster.epoch) return roster;
  must(epoch === roster.epoch + 1 && epoch <= MOST_EPOCHS, `the change to epoch ${roster.epoch + 1} is missing`);
  const { header, slices } = batch;
  must(header.partition === 0 && header.epoch === roster.epoch, "a change is not from the present governance log");
  must(header.recordCount === 1, "a change is not alone in its batch");
  const record = slices[0]!.records[0]!;
  must(record.length <= MOST_ENACTMENT_BYTES, "an enactment is too large");
  const { motion, approvals } = Reader.whole(record, readEnactment);
  must(motion.epoch === epoch, "a change is for another epoch than its proof");
  must(header.timeMillis <= motion.expiresAtMillis, "a change was enacted after it had expired");
  if (motion.holder) {
    checkNewKeys(roster, motion, motion.holder);
  } else {
    const { members } = roster.present;
    must(header.level >= 4 && members.includes(motion.member), "a member leaves before level 4, or has no seat");
    must(members.length > FEWEST_MEMBERS, "a change leaves fewer than four members");
  }
  if (motion.member === roster.seats) {
    must(header.level >= 4 && roster.seats < MOST_MEMBERS, "a seat is added before level 4, or beyond the 31st");
    const hasANodeIn = (group: number) => motion.nodes.some((node) => node.group === group);
    must([...roster.foundingGroups.keys()].every(hasANodeIn), "a new seat lacks a node in a founding group");
    const acceptance = approvals.pop();
    const accepted = signedBytes("vote", roster.exchange, roster.exchange, u8(MOST_MEMBERS), u8(1));
    must(
      acceptance?.member === MOST_MEMBERS &&
        same(acceptance.motion, roster.exchange) &&
        verifyEd25519(motion.holder!.authorityKey, accepted, acceptance.signature),
      "a new member has not accepted its seat",
    );
  }

  const voters = new Set(approvals.map((approval) => approval.member));
  must(voters.size === approvals.length && voters.size >= roster.present.quorum, "a change has no quorum of approvals");
  for (const { motion: approved, member, signature } of approvals) {
    const vote = signedBytes("vote", roster.exchange, approved, u8(member), u8(1));
    const { name, authorityKey } = roster.holder(member);
    must(same(approved, motion.hash) && verifyEd25519(authorityKey, vote, signature), `${name} did not approve`);
  }
  must(!certificate.anchor && checkCertificate(roster, header, certificate), "a change is not conclusively certified");

  const nodes = new Map(motion.nodes.map(({ group, keys }) => [group, keys]));
  const { member, holder, keepsCredentials } = motion;
  const followsARecovery = certificate.leaf.view >> 40n > 0n;
  const { height: beganAtHeight, level } = header;
  return roster.withChange({ member, holder, keepsCredentials, nodes, beganAtHeight, level, followsARecovery });
}

/** The roster under which a file of this group is checked. */
export function applySetting(known: Roster, { neededEpoch: needed, changes, charter }: Setting, group: number): Roster {
  if (needed > known.epoch) {
    throw new NeedsLaterRoster(
      `it takes a roster of epoch ${needed} or later to check, and this one is of epoch ${known.epoch}. Update the roster`,
    );
  }
  const roster = changes.reduce(applyChange, known);
  const isFounding = group < roster.foundingGroups.length;
  if (!charter) {
    must(isFounding, `group ${group} is not in the roster, and has no charter`);
    return roster;
  }
  must(charter.group === group && !isFounding, "the charter is not for the file's group, or that group needs none");
  must(charter.signatures.length === charter.nodes.length, "the charter does not have a signature for each node");
  const message = signedBytes("charter", roster.exchange, charter.signed);
  for (let epoch = 0; epoch <= roster.epoch; epoch++) {
    const { number, members } = roster.generationIn(epoch);
    const signed = (signature: Bytes, place: number) =>
      verifyEd25519(roster.holder(members[place]!, epoch).authorityKey, message, signature);
    const isOfItsTime = charter.generation === number && charter.nodes.length === members.length;
    if (isOfItsTime && charter.signatures.every(signed)) return roster.withCharter(group, charter.nodes, epoch);
  }
  must(false, "the charter is not signed by all the members");
}
