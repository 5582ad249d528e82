// "Placements" and "Where a record is, and whose" in docs/reference/formats.md.
import { checkCertifiedHeader, readCertifiedHeader } from "./certificate.js";
import { applySetting, readSetting } from "./changes.js";
import { type Header, readCheckpoint, type SignedSlice } from "./log.js";
import type { Roster } from "./roster.js";
import { signedBytes, verifyEd25519 } from "./signature.js";
import { climb, leafHash, readLongPath } from "./tree.js";
import type { Place } from "./verdict.js";
import { type Bytes, must, type Reader, same, text } from "./wire.js";

export const MOST_PARTITIONS = 10_000;

const ENCRYPTED = 2 ** 30;

function readPlacement(reader: Reader) {
  const start = reader.position;
  const topic = reader.name();
  const index = reader.u32();
  const isEncrypted = index >= ENCRYPTED;
  const firstIndex = isEncrypted ? index - ENCRYPTED : index;
  const firstPartition = reader.u32();
  const partitionCount = reader.u32();
  must(firstPartition !== 0 && firstIndex + partitionCount <= MOST_PARTITIONS, "a placement is out of range");
  const groups = reader.list(1, partitionCount, () => reader.u16());
  return { topic, firstIndex, firstPartition, partitionCount, groups, isEncrypted, encoded: reader.since(start) };
}

export function readPlacementProof(reader: Reader) {
  return {
    placement: readPlacement(reader),
    path: readLongPath(reader),
    checkpoint: readCheckpoint(reader),
    certified: readCertifiedHeader(reader, true),
  };
}

export function readProvenance(reader: Reader) {
  return { setting: readSetting(reader), ...readPlacementProof(reader) };
}

type Provenance = ReturnType<typeof readProvenance>;

/** Tells whether it is conclusive. */
export function checkPlacementProof(roster: Roster, proof: ReturnType<typeof readPlacementProof>): boolean {
  const { placement, path, checkpoint, certified } = proof;
  must(
    path.size === BigInt(checkpoint.placements) &&
      same(climb(path, leafHash(placement.encoded)), checkpoint.placementsRoot),
    "the topic is not one that the checkpoint states",
  );
  const stating = certified.headers[0]!;
  must(
    stating.partition === 0 && stating.sliceCount === 0 && same(stating.slicesRoot, checkpoint.hash),
    "the topic's checkpoint is not one of the governance log",
  );
  return checkCertifiedHeader(roster, certified);
}

/** Checks it for a file's first header. Gives the roster to check the rest under, and where the header's partition is. */
export function checkProvenance(known: Roster, provenance: Provenance, header: Header) {
  const { setting, placement } = provenance;
  const roster = applySetting(known, setting, header.group);
  const conclusive = checkPlacementProof(roster, provenance);
  const k = header.partition - placement.firstPartition;
  must(0 <= k && k < placement.partitionCount, "the partition is not in the topic");
  must(placement.groups[k % placement.groups.length] === header.group, "another group hosts the partition");
  const place: Place = { topic: placement.topic, partition: placement.firstIndex + k, group: header.group };
  return { roster, conclusive, place };
}

/** Checks that a slice of this batch is issued, and gives the name of its member. */
export function checkIssued(roster: Roster, slice: SignedSlice, header: Header): string {
  const { epoch } = header;
  const { name } = roster.holder(slice.member, epoch);
  const hasSigned = (key: Bytes, ...more: Bytes[]) =>
    verifyEd25519(
      key,
      signedBytes("credential", roster.exchange, slice.encodedApp, ...more),
      slice.authorship.credential,
    );
  must(
    roster
      .issuers(slice.member, epoch)
      .some((key) => hasSigned(key) || (roster.signsItsName(slice.member, key) && hasSigned(key, text(name)))),
    `the credential of ${slice.app} is not from ${name}`,
  );
  return name;
}
