// "Renewed files" in docs/reference/formats.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { checkCertificate } from "./certificate.js";
import { applySetting, readSetting } from "./changes.js";
import { nextPiece, readRange } from "./export.js";
import { requireChain, requireNoEpochFalls } from "./log.js";
import type { Roster } from "./roster.js";
import type { Source } from "./source.js";
import { climb, leafHash, readLongPath } from "./tree.js";
import type { Examination } from "./verdict.js";
import { type Bytes, concat, must, Reader, same, u8 } from "./wire.js";

const ARCHIVE_STAMP = 70;
const KEY_BYTES = 32;

export function checkRenewed(
  afterFirstLine: Source,
  known: Roster,
  checkOriginal: (source: Source, roster: Roster) => Examination,
): Examination {
  const { setting, path, batches, certificate } = Reader.whole(nextPiece(afterFirstLine), (reader) => ({
    setting: readSetting(reader),
    path: readLongPath(reader),
    ...readRange(reader),
  }));
  const latest = applySetting(known, setting, 0);
  const headers = batches.map((batch) => batch.header);
  must(headers[0]!.partition === 0, "its renewal is not from the governance log");
  requireChain(headers);
  requireNoEpochFalls(headers);
  const counts = checkCertificate(latest, headers.at(-1)!, certificate);

  // A receipt's key is not hashed, and comes last. So the last piece that was read waits for the verdict.
  const hasher = sha256.create();
  let held: Bytes = new Uint8Array();
  const hashing: Source = (length) => {
    hasher.update(held);
    return (held = afterFirstLine(length));
  };
  const examination = checkOriginal(hashing, counts ? latest.asOf(headers[0]!.epoch) : latest);
  hasher.update("openedRecord" in examination.verdict ? held.subarray(0, -KEY_BYTES) : held);
  const stamp = concat(u8(ARCHIVE_STAMP), climb(path, leafHash(hasher.digest())));
  must(
    batches[0]!.slices.some((slice) => slice.records.some((record) => same(record, stamp))),
    "its renewal is for another file",
  );
  return examination;
}
