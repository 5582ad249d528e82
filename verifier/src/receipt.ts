// "Receipts" in docs/protocol.md.

import { checkCertifiedHeader, readCertifiedHeader } from "./certificate.js";
import { applySetting, readCharter, readSetting, type Setting } from "./changes.js";
import { isSignedByItsApp, MOST_RECORD_BYTES, readSignedSlice, sliceLeaf } from "./log.js";
import type { Roster } from "./roster.js";
import { climb, leafHash, readPath } from "./tree.js";
import type { Examination } from "./verdict.js";
import { type Bytes, hex, must, Reader, same } from "./wire.js";

function readPreamble(reader: Reader, version: number): Setting {
  if (version < 3) return { changes: [], charter: version === 2 ? readCharter(reader) : undefined };
  const setting = readSetting(reader);
  must(setting.changes.length > 0, "a receipt of version 3 has no changes");
  return setting;
}

export function checkReceipt(afterFirstLine: Bytes, version: number, known: Roster): Examination {
  const receipt = Reader.whole(afterFirstLine, (reader) => ({
    setting: readPreamble(reader, version),
    record: reader.bytes(),
    inSlice: readPath(reader),
    slice: readSignedSlice(reader),
    recordsBefore: reader.u32(),
    inBatch: readPath(reader),
    certified: readCertifiedHeader(reader, true),
  }));
  const { record, inSlice, slice, recordsBefore, inBatch, certified } = receipt;
  const header = certified.headers[0]!;
  const recordHash = leafHash(record);
  must(record.length <= MOST_RECORD_BYTES, "the record is too large");
  must(
    inSlice.size === slice.count && same(climb(inSlice, recordHash), slice.recordsRoot),
    "the record is not the one that was published",
  );
  must(
    inBatch.size === header.sliceCount &&
      same(climb(inBatch, sliceLeaf(slice, recordsBefore)), header.slicesRoot) &&
      slice.partition === header.partition,
    "the publisher's slice is not in the batch",
  );
  const roster = applySetting(known, receipt.setting, header.group);
  const conclusive = checkCertifiedHeader(roster, certified);
  must(isSignedByItsApp(slice, roster.exchange, roster.seats), "the publisher's signature is wrong");

  return {
    verdict: {
      valid: true,
      kind: "receipt",
      conclusive,
      partition: header.partition,
      offset: String(header.firstOffset + BigInt(recordsBefore + inSlice.index)),
      timeMillis: String(header.timeMillis),
      chainHash: hex(header.hash),
      member: slice.member,
      app: slice.app,
      instance: String(slice.instance),
      expiresAtMillis: String(slice.expiresAtMillis),
      sequence: String(slice.firstSequence + BigInt(inSlice.index)),
      recordHash: hex(recordHash),
    },
    contents: {
      record,
      memberName: roster.holder(slice.member, header.epoch).name,
      signers: certified.certificate.entries.map((entry) => roster.holder(entry.signer, header.epoch).name),
    },
  };
}
