// "Hand-overs" in docs/reference/formats.md. This is a pure function of what was found in each file.

import type { PeriodVerdict, Verdict } from "./verdict.js";

/** The batch that holds some offset. */
export interface Holder {
  hash: string;
  timeMillis: bigint;
}

/** One checked file. */
export interface Exhibit {
  verdict: Verdict;
  /** Of an export: by offset, for each first or last message of a period that it has. */
  holders: Map<bigint, Holder>;
  /** Of a period, as in its `Examination`. */
  startHashes: string[];
  hasKeys: boolean;
  isNamedAsAPart: boolean;
  /** Its folder's name says so. That counts only for a period of version 1. */
  liesInACopy: boolean;
}

export interface Finding {
  /** Its place among the files, as everywhere here. */
  file: number;
  period: PeriodVerdict;
  /** Each ends the sentence "it lacks". The period is whole if there is none. */
  lacks: string[];
  conclusive: boolean;
  /** False if a message that is not among these files may yet be logged with a time in the period. */
  final: boolean;
  /** Whether it also takes in messages from before its beginning. */
  hasOlder: boolean;
}

/** Offsets of the export that is that file. */
export interface Rows {
  file: number;
  partitionId: number;
  firstOffset: string;
  nextOffset: string;
}

export interface Handover {
  /** False if a file has not passed, or anything is missing. */
  valid: boolean;
  conclusive: boolean;
  /** By topic, and then by time. */
  periods: Finding[];
  /** The exports that are named as parts of a period, and that no period asks for. */
  partsWithoutProof: number[];
  /** Every message of the periods, once. There are none unless it is valid. */
  rows: Rows[];
}

interface Stretch {
  index: number;
  partitionId: number;
  first: bigint;
  next: bigint;
  lastHash: string;
}

interface Claim {
  file: number;
  period: PeriodVerdict;
  stretches: Stretch[];
  lacks: string[];
  conclusive: boolean;
  oldest: bigint;
  closedUntil: bigint;
}

interface Shown {
  claim: Claim;
  stretch: Stretch;
  part: number;
}

const NEVER = 1n << 63n;
const least = (a: bigint, b: bigint) => (a < b ? a : b);
const most = (a: bigint, b: bigint) => (a > b ? a : b);
const offsetsOf = ({ first, next, index }: Stretch) => `offsets ${first} to ${next - 1n} of partition ${index}`;
const oneVersionOf = (of: Stretch) =>
  `one version of ${offsetsOf(of)}, since these files hold two, as after a recovery`;

export function stretchesOf(period: PeriodVerdict): Stretch[] {
  return period.partitions.map(({ partitionId, firstOffset, nextOffset }, index) => ({
    index,
    partitionId,
    first: BigInt(firstOffset),
    next: BigInt(nextOffset),
    lastHash: period.lastHashes[index]!,
  }));
}

function claimsIn(files: Exhibit[]): Claim[] {
  const claimOf = (period: PeriodVerdict, file: number): Claim => ({
    file,
    period,
    stretches: stretchesOf(period),
    lacks: [],
    conclusive: period.conclusive,
    oldest: NEVER,
    closedUntil: BigInt(period.closedUntilMillis),
  });
  return files
    .flatMap(({ verdict }, file) => (verdict.kind === "period" ? [claimOf(verdict, file)] : []))
    .sort(
      ({ period: a }, { period: b }) =>
        a.partitionId - b.partitionId ||
        Number(BigInt(a.sinceMillis) - BigInt(b.sinceMillis) || BigInt(a.untilMillis) - BigInt(b.untilMillis)),
    );
}

const isConclusive = ({ verdict }: Exhibit) => verdict.valid && verdict.conclusive;

/** By partition and offset, the exports that hold it. The best come first. */
function partsByEdge(files: Exhibit[]): Map<string, number[]> {
  const rank = (file: number) => (isConclusive(files[file]!) ? 0 : 2) + (files[file]!.hasKeys ? 0 : 1);
  const parts = new Map<string, number[]>();
  for (const file of [...files.keys()].sort((a, b) => rank(a) - rank(b))) {
    const { verdict, holders } = files[file]!;
    if (verdict.kind !== "export") continue;
    for (const offset of holders.keys()) {
      const edge = `${verdict.partitionId}/${offset}`;
      parts.set(edge, [...(parts.get(edge) ?? []), file]);
    }
  }
  return parts;
}

function noteEnds({ stretches }: Claim, reached = new Map<number, bigint>()): Map<number, bigint> {
  for (const { partitionId, next } of stretches) reached.set(partitionId, most(next, reached.get(partitionId) ?? 0n));
  return reached;
}

const goesOnFrom = (reached: Map<number, bigint>, { stretches }: Claim) =>
  stretches.every(({ partitionId, first }) => first <= (reached.get(partitionId) ?? 0n));

/** A copy goes on by offsets. Its times may leave out a stretch in which the topic was quiet. */
function findHolesInCopies(claims: Claim[], files: Exhibit[]): void {
  const reached = new Map<number, bigint>();
  let before: PeriodVerdict | undefined;
  for (const claim of claims.filter(({ period, file }) => period.terms?.ofACopy ?? files[file]!.liesInACopy)) {
    if (before?.partitionId === claim.period.partitionId && !goesOnFrom(reached, claim)) {
      const until = new Date(Number(before.untilMillis)).toJSON();
      claim.lacks.push(`all between this period and the one until ${until}`);
    }
    before = claim.period;
    noteEnds(claim, reached);
  }
}

/** A period that begins where another ends must go on from that one's last batch. */
function findSplices(claims: Claim[], shown: Shown[], files: Exhibit[]): void {
  const endingAt = new Map<string, Shown[]>();
  for (const one of shown) {
    const edge = `${one.stretch.partitionId}/${one.stretch.next}`;
    endingAt.set(edge, [...(endingAt.get(edge) ?? []), one]);
  }
  for (const { file, stretches } of claims) {
    for (const { index, partitionId, first } of stretches) {
      const start = files[file]!.startHashes[index];
      for (const { claim, stretch, part } of endingAt.get(`${partitionId}/${first}`) ?? []) {
        if (start && start !== files[part]!.holders.get(first - 1n)!.hash) claim.lacks.push(oneVersionOf(stretch));
      }
    }
  }
}

/** Where periods overlap, the one that begins lower gives the rows. They must then be of one chain. */
function rowsOf(shown: Shown[], hashAt: (file: number, offset: bigint) => string | undefined): Rows[] {
  const rows = new Map<Shown, Rows>();
  const furthest = new Map<number, Shown>();
  for (const one of [...shown].sort((a, b) => Number(a.stretch.first - b.stretch.first))) {
    const { partitionId, next } = one.stretch;
    const other = furthest.get(partitionId);
    const first = most(one.stretch.first, other?.stretch.next ?? 0n);
    const shared = least(first, next) - 1n;
    if (other && first > one.stretch.first && hashAt(one.part, shared) !== hashAt(other.part, shared)) {
      for (const { claim, stretch } of [one, other]) claim.lacks.push(oneVersionOf(stretch));
    }
    if (first < next) {
      rows.set(one, { file: one.part, partitionId, firstOffset: String(first), nextOffset: String(next) });
      furthest.set(partitionId, one);
    }
  }
  return shown.flatMap((one) => rows.get(one) ?? []);
}

/** What lies beyond one period is either in the next, or beyond that too. */
function closeByLaterPeriods(claims: Claim[]): void {
  for (let i = claims.length - 2; i >= 0; i--) {
    const [claim, next] = [claims[i]!, claims[i + 1]!];
    const isSound = next.period.partitionId === claim.period.partitionId && next.lacks.length === 0 && next.conclusive;
    if (isSound && goesOnFrom(noteEnds(claim), next)) {
      claim.closedUntil = most(claim.closedUntil, least(next.closedUntil, next.oldest));
    }
  }
}

export function judge(files: Exhibit[]): Handover {
  const claims = claimsIn(files);
  const parts = partsByEdge(files);
  const hashAt = (file: number, offset: bigint) => files[file]!.holders.get(offset)?.hash;
  const shown: Shown[] = [];
  const askedFor = new Set<number>();
  const lackingPartitions = new Set<number>();
  for (const claim of claims) {
    for (const stretch of claim.stretches.filter(({ first, next }) => first < next)) {
      const lastHashIn = (file: number) => hashAt(file, stretch.next - 1n);
      const covering = (parts.get(`${stretch.partitionId}/${stretch.first}`) ?? []).filter(lastHashIn);
      // One hash stands for all that comes before it in the chain.
      const fitting = covering.filter((file) => !stretch.lastHash || lastHashIn(file) === stretch.lastHash);
      const part = fitting[0];
      if (part === undefined) {
        lackingPartitions.add(stretch.partitionId);
        const why = ", since the export with those offsets holds other messages, as after a recovery";
        claim.lacks.push(offsetsOf(stretch) + (covering.length > 0 ? why : ""));
        continue;
      }
      for (const file of fitting) askedFor.add(file);
      if (fitting.some((file) => lastHashIn(file) !== lastHashIn(part))) claim.lacks.push(oneVersionOf(stretch));
      shown.push({ claim, stretch, part });
      claim.conclusive &&= isConclusive(files[part]!);
      claim.oldest = least(claim.oldest, files[part]!.holders.get(stretch.first)!.timeMillis);
    }
  }
  findHolesInCopies(claims, files);
  findSplices(claims, shown, files);
  const rows = rowsOf(shown, hashAt);
  closeByLaterPeriods(claims);
  const partsWithoutProof = [...files.keys()].filter((file) => {
    const { verdict, isNamedAsAPart } = files[file]!;
    return (
      verdict.kind === "export" && isNamedAsAPart && !askedFor.has(file) && !lackingPartitions.has(verdict.partitionId)
    );
  });
  const valid =
    partsWithoutProof.length === 0 &&
    claims.every(({ lacks }) => lacks.length === 0) &&
    files.every(({ verdict }) => verdict.valid);
  return {
    valid,
    conclusive: valid && files.every(isConclusive),
    periods: claims.map(({ file, period, lacks, conclusive, closedUntil, oldest }) => ({
      file,
      period,
      lacks,
      conclusive: conclusive && lacks.length === 0,
      final: closedUntil >= BigInt(period.untilMillis),
      hasOlder: oldest < BigInt(period.sinceMillis),
    })),
    partsWithoutProof,
    rows: valid ? rows : [],
  };
}
