// "Periods" in docs/reference/formats.md.

import { numberToBytesBE } from "@noble/curves/utils.js";
import { type CertifiedHeader, checkCertifiedHeader, MOST_MEMBERS, readCertifiedHeader } from "./certificate.js";
import { applySetting, readCharter, readSetting } from "./changes.js";
import { nextOffset, readCheckpoint } from "./log.js";
import { checkPlacementProof, MOST_PARTITIONS, readPlacementProof } from "./provenance.js";
import type { Roster } from "./roster.js";
import { signedBytes, verifyEd25519 } from "./signature.js";
import { leafHash } from "./tree.js";
import type { Examination, PeriodVerdict } from "./verdict.js";
import { type Bytes, concat, hex, must, Reader, same, u16 } from "./wire.js";

const MOST_PLACEMENTS = 64;

/** A voter prepares no new batch that is dated so much before its clock. */
const BACKDATING_MILLIS = 30_000n;

function readEnds(reader: Reader) {
  const start = reader.position;
  return {
    member: reader.u8(),
    epoch: reader.u32(),
    topic: reader.u32(),
    partitionCount: reader.u32(),
    dateMillis: reader.u64(),
    heights: reader.list(0, MOST_PARTITIONS, () => reader.u64()),
    signed: reader.since(start),
    signature: reader.sig(),
  };
}

function readBounds(reader: Reader) {
  const header = () => readCertifiedHeader(reader, true);
  const bounds = { before: reader.option(header), trim: reader.option(readCheckpoint), after: reader.option(header) };
  must(!bounds.trim || !!bounds.before, "a checkpoint lacks its header");
  return bounds;
}

function readTerms(reader: Reader) {
  const start = reader.position;
  return {
    ofACopy: reader.bool(),
    cutByARecovery: reader.bool(),
    lastHashes: reader.list(0, MOST_PARTITIONS, () => reader.hash()),
    signed: reader.since(start),
  };
}

function readPeriod(reader: Reader, version: 1 | 2) {
  return {
    since: reader.u64(),
    until: reader.u64(),
    setting: readSetting(reader),
    proofs: reader.list(1, MOST_PLACEMENTS, readPlacementProof),
    words: reader.list(1, MOST_PARTITIONS + 1, () => ({
      charter: reader.option(readCharter),
      ends: reader.list(1, MOST_MEMBERS, readEnds),
    })),
    bounds: reader.list(1, MOST_PARTITIONS, readBounds),
    terms: version === 1 ? undefined : readTerms(reader),
  };
}

/** Checks the signatures of one group's words, and tells whether they are conclusive. */
function checkWords(roster: Roster, group: number, subject: Bytes, ends: ReturnType<typeof readEnds>[]): boolean {
  const { epoch } = ends[0]!;
  must(epoch <= roster.epoch, "a node's word is from a later epoch than the roster");
  const { number, members, quorum } = roster.generationIn(epoch);
  const underLiveKeys = ends.filter((word, i) => {
    must(word.epoch === epoch && word.member > (ends[i - 1]?.member ?? -1), "the nodes' words are out of order");
    must(members.includes(word.member), "a node had no seat in the epoch of its word");
    const message = signedBytes("ends", roster.exchange, subject, u16(group), word.signed);
    const tenure = roster
      .tenures(group, word.member)
      .find(({ key, last }) => last >= epoch && verifyEd25519(key, message, word.signature));
    must(tenure !== undefined, `the signature of ${roster.lastName(word.member)} is wrong`);
    return !tenure.isRetired;
  });
  must(ends.length >= quorum, "too few nodes have given their word");
  // One honest word proves nothing, since a quorum can acknowledge a message without its node.
  const behind = roster.generationsFrom(number - 1).map((of) => of.members.length - of.quorum);
  return underLiveKeys.length > roster.present.faults + Math.max(...behind);
}

/** Gives the offsets that a partition has in the period. */
function offsetsOf({ before, trim, after }: ReturnType<typeof readBounds>, since: bigint, until: bigint) {
  const header = before?.headers[0];
  must(!trim || (header!.sliceCount === 0 && same(header!.slicesRoot, trim.hash)), "a checkpoint is not its header's");
  const start = trim?.start ?? (header && { nextOffset: nextOffset(header), timeMillis: header.timeMillis });
  must(!start || start.timeMillis < since, "a batch that is left out is not from before the period");
  const end = after?.headers[0];
  const first = start?.nextOffset ?? 0n;
  const next = !end ? 0n : end.timeMillis >= until ? end.firstOffset : nextOffset(end);
  must(first <= next, "a partition ends before it begins");
  return [first, next] as const;
}

function reaches(after: CertifiedHeader | undefined, height: bigint, until: bigint): boolean {
  const end = after?.headers[0];
  return end ? end.timeMillis >= until || end.height >= height : height === 0n;
}

export function checkPeriod(afterFirstLine: Bytes, known: Roster, version: 1 | 2): Examination {
  const { since, until, setting, proofs, words, bounds, terms } = Reader.whole(afterFirstLine, (reader) =>
    readPeriod(reader, version),
  );
  must(since < until, "the period ends before it begins");
  const latest = applySetting(known, setting, 0);
  const { topic, firstPartition } = proofs[0]!.placement;
  const findings = proofs.map((proof) => checkPlacementProof(latest, proof));
  const partitions: { id: number; group: number }[] = [];
  for (const { placement } of proofs) {
    must(placement.topic === topic && placement.firstIndex === partitions.length, "the placements are out of order");
    for (let k = 0; k < placement.partitionCount; k++) {
      partitions.push({ id: placement.firstPartition + k, group: placement.groups[k % placement.groups.length]! });
    }
  }
  must(bounds.length === partitions.length, "the period does not have every partition of the topic");
  const groups = [...new Set([0, ...partitions.map(({ group }) => group)])].sort((a, b) => a - b);
  must(words.length === groups.length, "the period does not have the word of every group");

  const offsets = bounds.map((of) => offsetsOf(of, since, until));
  const numbers = [since, until, ...offsets.flat()].map((value) => numberToBytesBE(value, 8));
  const subject = leafHash(concat(...numbers, terms?.signed ?? new Uint8Array()));
  const filled = [...offsets.keys()].filter((index) => offsets[index]![0] < offsets[index]![1]);
  must(
    !terms || terms.lastHashes.length === filled.length,
    "the period does not have one hash for each partition with messages",
  );
  const lastHashes = new Map(
    filled.map((index, k) => {
      const end = bounds[index]!.after!.headers[0]!;
      const holdsTheLast = end.timeMillis < until && end.recordCount > 0;
      return [index, terms ? hex(terms.lastHashes[k]!) : holdsTheLast ? hex(end.hash) : undefined];
    }),
  );
  const closedUntil = words
    .flatMap(({ ends }) => ends.map((word) => word.dateMillis - BACKDATING_MILLIS))
    .reduce((least, time) => (time < least ? time : least), until);

  words.forEach(({ charter, ends }, i) => {
    const group = groups[i]!;
    const roster = applySetting(latest, { neededEpoch: 0, changes: [], charter }, group);
    const hosted = [...partitions.keys()].filter((index) => partitions[index]!.group === group);
    findings.push(checkWords(roster, group, subject, ends));
    for (const word of ends) {
      must(word.topic === firstPartition, "a node's word is about another topic");
      must(
        word.partitionCount === partitions.length && word.heights.length === hosted.length,
        `the topic has ${word.partitionCount} partitions, by a node's word`,
      );
      must(word.dateMillis >= until, "a node's word is from before the period's end");
      hosted.forEach((index, k) =>
        must(reaches(bounds[index]!.after, word.heights[k]!, until), `partition ${index} goes on, by a node's word`),
      );
    }
    for (const index of hosted) {
      for (const end of [bounds[index]!.before, bounds[index]!.after].filter((end) => end !== undefined)) {
        const header = end.headers[0]!;
        must(header.partition === partitions[index]!.id && header.group === group, "an end is of another partition");
        findings.push(checkCertifiedHeader(roster, end));
      }
    }
  });
  const verdict: PeriodVerdict = {
    valid: true,
    kind: "period",
    conclusive: findings.every(Boolean),
    partitionId: firstPartition,
    topic,
    sinceMillis: String(since),
    untilMillis: String(until),
    closedUntilMillis: String(closedUntil < 0n ? 0n : closedUntil),
    ...(terms && { terms: { ofACopy: terms.ofACopy, cutByARecovery: terms.cutByARecovery } }),
    partitions: offsets.map(([first, next], index) => ({
      partitionId: partitions[index]!.id,
      firstOffset: String(first),
      nextOffset: String(next),
    })),
    lastHashes: offsets.map((_, index) => lastHashes.get(index) ?? ""),
  };
  const starts = bounds.map(({ before }) => before?.headers[0]);
  return { verdict, startHashes: starts.map((header) => (header && header.recordCount > 0 ? hex(header.hash) : "")) };
}
