// "Evidence" in docs/reference/formats.md.

import { ATTEST, checkEntry, isFor, MOST_HEADERS, type QuorumProof, readQuorumProof } from "./certificate.js";
import { applySetting, readSetting } from "./changes.js";
import { type Header, readHeader, requireChain } from "./log.js";
import type { Roster } from "./roster.js";
import type { EvidenceVerdict } from "./verdict.js";
import { type Bytes, must, Reader, same } from "./wire.js";

const gcd = (a: number, b: number): number => (b === 0 ? a : gcd(b, a % b));

export function leaderOf(partition: number, view: bigint, members: number[]): number {
  return members[placeOfLeader(partition, view, members.length)]!;
}

function placeOfLeader(partition: number, view: bigint, seats: number): number {
  const first = partition % seats;
  const turn = Number(view % BigInt(seats));
  if (turn === 0) return first;
  const others = seats - 1;
  const round = Math.floor(partition / seats);
  let stride = (Math.floor(round / others) % others) + 1;
  while (gcd(stride, others) !== 1) stride++;
  return (first + 1 + (((round % others) + (turn - 1) * stride) % others)) % seats;
}

function offenceOf(
  first: QuorumProof,
  second: QuorumProof,
  link: Header[],
  members: () => number[],
): EvidenceVerdict["offence"] {
  const [a, b] = [first.leaf, second.leaf];
  const attestations = [first, second].filter((proof) => proof.phase === ATTEST).length;
  must(a.partition === b.partition, "the votes are about different partitions");
  must(a.view >> 40n === b.view >> 40n, "a recovery lies between the votes");
  const start = link[0];
  if (start) {
    must(attestations === 2, "only attestations can be linked");
    requireChain(link);
    must(isFor(b, link.at(-1)!) && start.height === a.height + 1n, "the link does not join the two votes");
    must(!same(start.parent, a.batchHash), "the two batches are on one chain");
    return "fork";
  }
  must(a.height === b.height && !same(a.batchHash, b.batchHash), "the votes do not conflict");
  if (attestations === 2) return "fork";
  must(a.view === b.view, "the votes are of different views");
  if (attestations === 0) return "double-vote";
  must(
    first.entries.length === 1 && first.entries[0]!.signer === leaderOf(a.partition, a.view, members()),
    "such votes conflict only for the view's leader",
  );
  return "two-proposals";
}

export function checkEvidence(afterFirstLine: Bytes, known: Roster): EvidenceVerdict {
  const { setting, group, first, second, link } = Reader.whole(afterFirstLine, (reader) => ({
    setting: readSetting(reader),
    group: reader.u16(),
    first: readQuorumProof(reader, false),
    second: readQuorumProof(reader, false),
    link: reader.list(0, MOST_HEADERS, readHeader),
  }));
  const signers = first.entries.map((entry) => entry.signer);
  must(
    signers.length > 0 &&
      signers.length === second.entries.length &&
      signers.every((signer, i) => signer === second.entries[i]!.signer && signer > (signers[i - 1] ?? -1)),
    "the two proofs do not list the same signers in order",
  );
  const roster = applySetting(known, setting, group);
  // Among any other members, a follower could pass for the view's leader.
  const offence = offenceOf(first, second, link, () => roster.votersIn(group, first.leaf.view).members);
  const culprits = signers.map((member, i) => {
    const signedFirst = checkEntry(roster, group, first, first.entries[i]!, roster.tenures(group, member));
    const tenure = checkEntry(roster, group, second, second.entries[i]!, [signedFirst]);
    return { member, name: tenure.owner, retired: tenure.isRetired };
  });
  return {
    valid: true,
    kind: "evidence",
    conclusive: culprits.every((culprit) => !culprit.retired),
    partitionId: first.leaf.partition,
    offence,
    group,
    height: String(first.leaf.height),
    culprits,
  };
}
