// "Votes and certificates" in docs/reference/formats.md, as "Roster changes" extends it to changed rosters and anchors.

import { type Checkpoint, type Header, readCheckpoint, readHeader, requireChain, requireNoEpochFalls } from "./log.js";
import type { Roster, Tenure } from "./roster.js";
import { signedBytes, verifyEd25519 } from "./signature.js";
import { climb, leafHash, type Path, readLongPath, readPath } from "./tree.js";
import { type Bytes, must, type Reader, same, u16, u32, u8 } from "./wire.js";

export const ATTEST = 2;
const ANCHORED = 3;
const MOST_LEAVES = 1024;
export const MOST_MEMBERS = 31;
export const MOST_HEADERS = 256;

export interface Leaf {
  partition: number;
  view: bigint;
  height: bigint;
  batchHash: Bytes;
  encoded: Bytes;
}

export interface Entry {
  leftOut: Bytes;
  signer: number;
  path: Path;
  signature: Bytes;
}

export interface QuorumProof {
  phase: number;
  leaf: Leaf;
  path: Path;
  entries: Entry[];
  anchor: Anchor | undefined;
}

export interface CertifiedHeader {
  headers: Header[];
  certificate: QuorumProof;
}

interface Anchor extends CertifiedHeader {
  path: Path<bigint>;
  checkpoint: Checkpoint;
}

function readLeaf(reader: Reader): Leaf {
  const start = reader.position;
  return {
    partition: reader.u32(),
    view: reader.u64(),
    height: reader.u64(),
    batchHash: reader.hash(),
    encoded: reader.since(start),
  };
}

function readEntry(reader: Reader): Entry {
  const leftOut = reader.take(reader.u8());
  must(leftOut.at(-1) !== 0, "a set of leaves ends in a zero byte");
  return { leftOut, signer: reader.u8(), path: readPath(reader), signature: reader.sig() };
}

export function readQuorumProof(reader: Reader, mayBeAnchored: boolean): QuorumProof {
  const first = reader.u8();
  must(first <= (mayBeAnchored ? ANCHORED : ATTEST), "a proof is of an unknown phase");
  return {
    phase: Math.min(first, ATTEST),
    leaf: readLeaf(reader),
    path: readPath(reader),
    entries: reader.list(0, MOST_MEMBERS, readEntry),
    anchor: first === ANCHORED ? readAnchor(reader) : undefined,
  };
}

export function readCertifiedHeader(reader: Reader, mayBeAnchored: boolean): CertifiedHeader {
  return { headers: reader.list(1, MOST_HEADERS, readHeader), certificate: readQuorumProof(reader, mayBeAnchored) };
}

function readAnchor(reader: Reader): Anchor {
  return { path: readLongPath(reader), checkpoint: readCheckpoint(reader), ...readCertifiedHeader(reader, false) };
}

/** Steps 4 and 5 for one entry. Gives the tenure under whose key it is signed, which must be among these. */
export function checkEntry(roster: Roster, group: number, proof: QuorumProof, entry: Entry, among: Tenure[]): Tenure {
  const { index, size } = proof.path;
  must(size <= MOST_LEAVES, "a bundle has too many leaves");
  must((((entry.leftOut[index >> 3] ?? 0) >> (index & 7)) & 1) === 0, `member ${entry.signer} did not vote for it`);
  const bundleRoot = climb(proof.path, leafHash(u16(index), proof.leaf.encoded));
  const vote = leafHash(u8(proof.phase), bundleRoot, u16(size), u8(entry.leftOut.length), entry.leftOut);
  const afterEpoch = [u16(group), u8(entry.signer), u16(entry.path.size), climb(entry.path, vote)];
  const signedUnder = among.find(({ key, first }) =>
    verifyEd25519(key, signedBytes("envelope", roster.exchange, u32(first), ...afterEpoch), entry.signature),
  );
  must(signedUnder !== undefined, `the signature of ${roster.lastName(entry.signer)} is wrong`);
  return signedUnder;
}

/** Those under which a node may have voted for the header. That of its own epoch comes first, since it nearly always is the one. */
function tenuresSince(roster: Roster, header: Header, member: number): Tenure[] {
  return roster
    .tenures(header.group, member)
    .filter((tenure) => tenure.last >= header.epoch)
    .reverse();
}

/** The names of the members whose keys made the votes. A successor may have certified a batch from before its time. */
export function signersOf(roster: Roster, header: Header, proof: QuorumProof): string[] {
  return proof.entries.map(
    (entry) => checkEntry(roster, header.group, proof, entry, tenuresSince(roster, header, entry.signer)).owner,
  );
}

export function isFor(leaf: Leaf, header: Header): boolean {
  return leaf.partition === header.partition && leaf.height === header.height && same(leaf.batchHash, header.hash);
}

/** Checks a certificate for a header, and tells whether it is conclusive. */
export function checkCertificate(roster: Roster, header: Header, certificate: QuorumProof): boolean {
  must(certificate.phase === ATTEST, "the votes in a certificate are not attestations");
  must(isFor(certificate.leaf, header), `the certificate is not for the batch at height ${header.height}`);
  must(roster.allows(header.epoch, header.governanceHeight), "a batch is of another epoch than the roster says");
  must(header.partition !== 0 || header.group === 0, "a governance batch is not of group 0");
  const signers = new Set(certificate.entries.map((entry) => entry.signer));
  must(signers.size === certificate.entries.length, "a member signs a certificate twice");
  const { members, quorum, lastEpoch } = roster.votersIn(header.group, certificate.leaf.view);
  must(signers.size >= quorum, `a certificate has ${signers.size} signatures, and needs ${quorum}`);
  must(
    [...signers].every((signer) => members.includes(signer)),
    "a signer had no seat in the certificate's view",
  );
  must(header.epoch <= lastEpoch, "a batch is certified by the members of an earlier epoch");

  const underLiveKeys = certificate.entries.filter((entry) => {
    const tenures = tenuresSince(roster, header, entry.signer);
    return !checkEntry(roster, header.group, certificate, entry, tenures).isRetired;
  });
  const { anchor, leaf } = certificate;
  const anchorStandsAlone = anchor !== undefined && checkAnchor(roster, header, leaf, anchor);
  return underLiveKeys.length > roster.present.faults || anchorStandsAlone;
}

/** Checks the proof of a first header, and tells whether it is conclusive. */
export function checkCertifiedHeader(roster: Roster, { headers, certificate }: CertifiedHeader): boolean {
  requireChain(headers);
  requireNoEpochFalls(headers);
  must(
    headers.every((header) => header.group === headers[0]!.group),
    "the headers are not of one group",
  );
  return checkCertificate(roster, headers.at(-1)!, certificate);
}

function checkAnchor(roster: Roster, anchored: Header, leaf: Leaf, anchor: Anchor): boolean {
  const { checkpoint, path } = anchor;
  const header = anchor.headers[0]!;
  must(header.sliceCount === 0 && same(header.slicesRoot, checkpoint.hash), "an anchor is not its header's checkpoint");
  must(header.partition === anchored.partition && header.group === anchored.group, "an anchor is of another log");
  must(anchor.certificate.leaf.view >= leaf.view, "an anchor is of an earlier view than what it anchors");
  must(
    path.index === anchored.height - 1n &&
      path.size === checkpoint.height &&
      same(climb(path, anchored.hash), checkpoint.historyRoot),
    "an anchor's history does not hold the batch",
  );
  return checkCertifiedHeader(roster, anchor);
}
