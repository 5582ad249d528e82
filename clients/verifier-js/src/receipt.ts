// "Receipts" in docs/reference/formats.md.

import { checkCertifiedHeader, readCertifiedHeader, signersOf } from "./certificate.js";
import { isSignedByItsApp, MOST_RECORD_BYTES, readSignedSlice, sliceLeaf } from "./log.js";
import { checkIssued, checkProvenance, readProvenance } from "./provenance.js";
import type { Roster } from "./roster.js";
import { isSealed, openSealed } from "./sealed.js";
import { climb, leafHash, readPath } from "./tree.js";
import type { Examination, ReceiptVerdict } from "./verdict.js";
import { type Bytes, hex, must, Reader, same } from "./wire.js";

export function checkReceipt(afterFirstLine: Bytes, known: Roster): Examination {
  const receipt = Reader.whole(afterFirstLine, (reader) => {
    const fields = {
      provenance: readProvenance(reader),
      record: reader.bytes(),
      inSlice: readPath(reader),
      slice: readSignedSlice(reader),
      recordsBefore: reader.u32(),
      inBatch: readPath(reader),
      certified: readCertifiedHeader(reader, true),
    };
    const mayHaveKey = fields.provenance.placement.isEncrypted && isSealed(fields.record);
    return { ...fields, messageKey: mayHaveKey && !reader.isAtEnd() ? reader.key() : undefined };
  });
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
  const { roster, place, conclusive: isPlacedConclusively } = checkProvenance(known, receipt.provenance, header);
  const conclusive = checkCertifiedHeader(roster, certified) && isPlacedConclusively;
  const member = checkIssued(roster, slice, header);
  const opened = receipt.messageKey && openSealed(record, receipt.messageKey, slice, inSlice.index);

  const verdict: ReceiptVerdict = {
    valid: true,
    kind: "receipt",
    conclusive,
    partitionId: header.partition,
    ...place,
    publisher: {
      member,
      app: slice.app,
      ...(slice.guestUntilMillis > 0n && { guestUntilMillis: String(slice.guestUntilMillis) }),
    },
    offset: String(header.firstOffset + BigInt(recordsBefore + inSlice.index)),
    timeMillis: String(header.timeMillis),
    chainHash: hex(header.hash),
    instance: String(slice.instance),
    expiresAtMillis: String(slice.expiresAtMillis),
    sequence: String(slice.firstSequence + BigInt(inSlice.index)),
    recordHash: hex(recordHash),
    ...(opened && { openedRecord: hex(opened) }),
  };
  const plain = opened ?? record;
  const isEncrypted = !opened && receipt.provenance.placement.isEncrypted && isSealed(record);
  const contents = { record: plain, isEncrypted, signers: signersOf(roster, header, certified.certificate) };
  if (isSignedByItsApp(slice, roster.exchange)) return { verdict, contents };
  const reason = "the message is logged, but the publisher's signature is wrong";
  return { verdict: { ...verdict, valid: false, kind: "unsigned-receipt", reason }, contents };
}
