// Slices, batches and checkpoints: "The log" and "Checkpoints" in docs/reference/formats.md.

import { signedBytes, verifyEd25519 } from "./signature.js";
import { climb, Domain, H, leafHash, type Path, readPath, rootOf } from "./tree.js";
import { type Bytes, concat, must, Reader, same, u16, u32 } from "./wire.js";

export const MOST_RECORD_BYTES = 1_114_112;
const MOST_RECORDS = 4096;
const MOST_SLICES = 4096;
const MOST_RECOVERIES = 1000;
const IS_WATCHED = 2 ** 30;
const MOST_WATCHED_MILLIS = 1n << 60n;
const MOST_ENDED_ROWS = 31;
const MOST_ENDINGS = 4;
const MOST_LISTED_CREDENTIALS = 16;
const MOST_BATCH_BYTES = 2_097_152;
/** Added to the length of a guest's name. */
const GUEST = 2 ** 15;
/** Added too if its credential renews an earlier one. */
const RENEWAL = 2 ** 14;

/** A `SliceHeader` with its `Authorship`. */
export interface SignedSlice {
  member: number;
  app: string;
  /** 0 unless the app is a guest. */
  guestUntilMillis: bigint;
  isRenewal: boolean;
  signingKey: Bytes;
  encodedApp: Bytes;
  encodedPublisher: Bytes;
  instance: bigint;
  /** 0 for a named publisher ID. */
  expiresAtMillis: bigint;
  partition: number;
  firstSequence: bigint;
  count: number;
  recordsRoot: Bytes;
  encodedHeader: Bytes;
  authorship: { path: Path; signature: Bytes; credential: Bytes; encoded: Bytes };
}

export interface Slice extends SignedSlice {
  records: Bytes[];
}

export interface Header {
  group: number;
  level: number;
  epoch: number;
  partition: number;
  height: bigint;
  firstOffset: bigint;
  recordCount: number;
  sliceCount: number;
  timeMillis: bigint;
  governanceHeight: bigint;
  slicesRoot: Bytes;
  parent: Bytes;
  hash: Bytes;
}

export interface Batch {
  header: Header;
  slices: Slice[];
  length: number;
}

export interface Checkpoint {
  /** Of `here`, the log up to the checkpoint's parent. */
  height: bigint;
  historyRoot: Bytes;
  /** The trim point. */
  start: { nextOffset: bigint; timeMillis: bigint };
  placements: number;
  placementsRoot: Bytes;
  hash: Bytes;
}

/** The fields that a `Slice` and a `SliceHeader` both begin with. */
function readSliceStart(reader: Reader) {
  const start = reader.position;
  const member = reader.u8();
  const length = reader.u16();
  const isGuest = length >= GUEST;
  const isRenewal = length >= GUEST + RENEWAL;
  const app = reader.name(isGuest ? length % RENEWAL : length);
  const signingKey = reader.key();
  reader.key(); // agreement key
  const guestUntilMillis = isGuest ? reader.u64() : 0n;
  must(!isGuest || (guestUntilMillis > 0n && app !== "authority"), "a guest must expire, and cannot carry votes");
  if (isRenewal) {
    const firstUntilMillis = reader.u64();
    must(firstUntilMillis > 0n && firstUntilMillis !== guestUntilMillis, "a renewal must have another expiry");
  }
  const encodedApp = reader.since(start);
  const instance = reader.u64(63n);
  const expiresAtMillis = reader.u64();
  must(instance < 1n << 62n || expiresAtMillis > 1n, "a named ID's instance is out of range");
  const partition = reader.u32();
  const encodedPublisher = reader.since(start).subarray(0, -4);
  reader.u64(); // session
  reader.u64(); // previous session
  return {
    member,
    app,
    guestUntilMillis,
    isRenewal,
    signingKey,
    encodedApp,
    encodedPublisher,
    instance,
    expiresAtMillis,
    partition,
    firstSequence: reader.u64(),
  };
}

function readAuthorship(reader: Reader): SignedSlice["authorship"] {
  const start = reader.position;
  return { path: readPath(reader), signature: reader.sig(), credential: reader.sig(), encoded: reader.since(start) };
}

export function readSignedSlice(reader: Reader): SignedSlice {
  const start = reader.position;
  return {
    ...readSliceStart(reader),
    count: reader.u16(),
    recordsRoot: reader.hash(),
    encodedHeader: reader.since(start),
    authorship: readAuthorship(reader),
  };
}

function readSlice(reader: Reader): Slice {
  const start = reader.position;
  const fields = readSliceStart(reader);
  const encodedFields = reader.since(start);
  const authorship = readAuthorship(reader);
  const body = reader.bytes();
  must(body.length <= MOST_RECORD_BYTES + 4, "a slice is too large");
  const records: Bytes[] = [];
  const inBody = new Reader(body);
  do {
    must(records.length < MOST_RECORDS, "a slice has too many records");
    records.push(inBody.bytes());
  } while (!inBody.isAtEnd());
  const recordsRoot = rootOf(records.map((record) => leafHash(record)));
  const encodedHeader = concat(encodedFields, u16(records.length), recordsRoot);
  return { ...fields, count: records.length, recordsRoot, encodedHeader, authorship, records };
}

/** The slice's leaf in its batch's tree. */
export function sliceLeaf(slice: SignedSlice, recordsBefore: number): Bytes {
  return leafHash(u32(recordsBefore), H(Domain.slice, slice.encodedHeader, slice.authorship.encoded));
}

export function isSignedByItsApp(slice: SignedSlice, exchange: Bytes): boolean {
  const { path, signature } = slice.authorship;
  const request = signedBytes("request", exchange, u16(path.size), climb(path, leafHash(slice.encodedHeader)));
  return verifyEd25519(slice.signingKey, request, signature);
}

const LATEST_LEVEL = 5;

function readLevelAndEpoch(reader: Reader): { level: number; epoch: number } {
  const both = reader.u32();
  const level = both >>> 24;
  must(level !== 1, "level 1 must be written as 0");
  must(
    level <= LATEST_LEVEL,
    `a batch is of format level ${level}, and this release reads levels up to ${LATEST_LEVEL}`,
  );
  return { level: level || 1, epoch: both & 0xffffff };
}

export function readHeader(reader: Reader): Header {
  const start = reader.position;
  return {
    group: reader.u16(),
    ...readLevelAndEpoch(reader),
    partition: reader.u32(),
    height: reader.u64(),
    firstOffset: reader.u64(),
    recordCount: reader.u32(),
    sliceCount: reader.u16(),
    timeMillis: reader.u64(),
    governanceHeight: reader.u64(),
    slicesRoot: reader.hash(),
    parent: reader.hash(),
    hash: H(Domain.header, reader.since(start)),
  };
}

export const nextOffset = (header: Header): bigint => header.firstOffset + BigInt(header.recordCount);

export function requireChain(headers: Header[]): void {
  headers.slice(1).forEach((header, i) => {
    const before = headers[i]!;
    must(
      same(header.parent, before.hash) &&
        header.partition === before.partition &&
        header.height === before.height + 1n &&
        header.firstOffset === nextOffset(before) &&
        header.timeMillis >= before.timeMillis &&
        header.governanceHeight >= before.governanceHeight,
      `the batch at height ${header.height} does not follow the one before it`,
    );
  });
}

/** For the headers under one certificate, whose keys are judged by the last one's epoch. */
export function requireNoEpochFalls(headers: Header[]): void {
  must(
    headers.slice(1).every((header, i) => header.epoch >= headers[i]!.epoch),
    "the epoch falls along the chain",
  );
}

function readSnapshot(reader: Reader) {
  reader.u32(); // partition
  const height = reader.u64();
  const nextOffset = reader.u64();
  const timeMillis = reader.u64();
  reader.u64(); // governance height
  reader.hash(); // chain hash
  reader.u64(); // total bytes
  const historyRoot = reader.hash();
  reader.u32(); // publishers
  reader.hash(); // their sequences' root
  return { height, nextOffset, timeMillis, historyRoot };
}

function readEndedIds(reader: Reader): void {
  const lastMinute = (reader.u64() + 59_999n) / 60_000n;
  const sharedMinute = Math.min(Number(lastMinute), 2 ** 31 - 1);
  reader.u64(); // the number of instances
  const form = reader.u16();
  const count = reader.u16();
  must(count <= MOST_LISTED_CREDENTIALS, "a checkpoint lists too many credentials");
  const minutes = reader.times(count, () => {
    reader.u32(); // the credential
    return form === 1 ? reader.u32() : sharedMinute;
  });
  const isShared = minutes.every((minute) => minute === sharedMinute);
  must(form === (isShared ? 0 : 1), "a checkpoint's set of credentials has the wrong form");
  const filter = reader.bytes();
  must(filter.length <= 64 && filter.at(-1) !== 0, "a checkpoint's filter is too long, or ends in a zero");
}

function readEndedRows(reader: Reader): void {
  reader.u8(); // the member
  reader.list(0, MOST_ENDINGS, () => {
    reader.u64(); // the governance height
    reader.hash(); // and its chain hash
    readEndedIds(reader);
  });
  readEndedIds(reader); // those that are barred
}

function readRetention(reader: Reader): void {
  const unlimited = 1n << 60n;
  const hasLeastAge = 1n << 61n;
  const within = (least: bigint, value: bigint, most: bigint) =>
    must(least <= value && value <= most, "a checkpoint's retention is out of range");
  const millis = reader.u64();
  const bytes = reader.u64();
  within(1000n, millis, unlimited);
  if (bytes < hasLeastAge) {
    within(1024n, bytes, unlimited);
  } else {
    within(1024n, bytes - hasLeastAge, unlimited - 1n);
    within(1000n, reader.u64(), millis);
  }
}

export function readCheckpoint(reader: Reader): Checkpoint {
  const start = reader.position;
  const here = readSnapshot(reader);
  const trimPoint = readSnapshot(reader);
  readRetention(reader);
  const placements = reader.u32();
  const placementsRoot = reader.hash();
  const recovery = reader.u32();
  must(recovery % IS_WATCHED <= MOST_RECOVERIES, "a checkpoint's recovery is out of range");
  reader.u64(); // rows are removed up to this expiry
  reader.u64(); // the time that was noted last
  const removed = reader.bytes();
  must(removed.length <= 32_768 && removed.at(-1) !== 0, "a checkpoint's set of rows is too long, or ends in a zero");
  reader.list(0, MOST_ENDED_ROWS, readEndedRows);
  if (recovery >= IS_WATCHED) {
    const watched = BigInt.asIntN(64, reader.u64(64n));
    must(
      -MOST_WATCHED_MILLIS <= watched && watched <= MOST_WATCHED_MILLIS,
      "a checkpoint's watched time is out of range",
    );
  }
  return { ...here, start: trimPoint, placements, placementsRoot, hash: H(Domain.checkpoint, reader.since(start)) };
}

export function readBatch(reader: Reader): Batch {
  const start = reader.position;
  const header = readHeader(reader);
  must(header.sliceCount <= MOST_SLICES, "a batch has too many slices");
  let records = 0;
  const leaves: Bytes[] = [];
  const slices = reader.times(header.sliceCount, () => {
    const slice = readSlice(reader);
    must(reader.position - start <= MOST_BATCH_BYTES, "a batch is too large");
    must(slice.partition === header.partition, "a slice is in a batch of another partition");
    must(slice.guestUntilMillis === 0n || header.level >= 4, "a batch's level has no guests");
    must(!slice.isRenewal || header.level >= 5, "a batch's level has no guests of that kind");
    leaves.push(sliceLeaf(slice, records));
    records += slice.count;
    return slice;
  });
  const root = slices.length > 0 ? rootOf(leaves) : readCheckpoint(reader).hash;
  must(
    records === header.recordCount && same(root, header.slicesRoot),
    `the batch at height ${header.height} does not hold what its header says`,
  );
  return { header, slices, length: reader.position - start };
}
