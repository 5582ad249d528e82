// "Exports" in docs/reference/formats.md. One part is in memory at a time.

import { checkCertificate, MOST_HEADERS, readQuorumProof } from "./certificate.js";
import {
  type Batch,
  type Header,
  isSignedByItsApp,
  nextOffset,
  readBatch,
  requireChain,
  requireNoEpochFalls,
} from "./log.js";
import { checkIssued, checkProvenance, readProvenance } from "./provenance.js";
import type { Roster } from "./roster.js";
import { MOST_PIECE_BYTES, type Source } from "./source.js";
import { Domain, H } from "./tree.js";
import type { Examination, ExportVerdict } from "./verdict.js";
import { type Bytes, hex, must, Reader, same, u32 } from "./wire.js";

const MOST_RANGE_BYTES = 16_777_216;

export function nextPiece(source: Source): Bytes {
  const length = new Reader(source(4)).u32();
  must(length <= MOST_PIECE_BYTES, "a part is too large");
  return new Reader(source(length)).take(length);
}

export function readRange(reader: Reader) {
  const batches = reader.list(1, MOST_HEADERS, readBatch);
  must(batches.reduce((sum, batch) => sum + batch.length, 0) <= MOST_RANGE_BYTES, "a range is too large");
  return { batches, certificate: readQuorumProof(reader, true) };
}

/** Hears of each batch of an export, and may throw `Invalid`. Only the verdict says whether the batch counts. */
export type OnBatch = (batch: Batch, isEncrypted: boolean) => void;

export function checkExport(afterFirstLine: Source, known: Roster, onBatch?: OnBatch): Examination {
  const provenance = Reader.whole(nextPiece(afterFirstLine), readProvenance);
  let range = Reader.whole(nextPiece(afterFirstLine), readRange);
  const first = range.batches[0]!.header;
  const { roster, place, conclusive: isPlacedConclusively } = checkProvenance(known, provenance, first);
  if (first.height === 1n) {
    const start = H(Domain.chainStart, roster.exchange, u32(first.partition));
    must(same(first.parent, start) && first.firstOffset === 0n, "the first batch does not follow the chain's start");
  }

  let last: Header | undefined;
  let conclusive: boolean;
  let unsigned = 0n;
  for (;;) {
    const headers = range.batches.map((batch) => batch.header);
    must(
      headers.every((header) => header.group === first.group),
      "the batches are not of one group",
    );
    requireChain(last ? [last, ...headers] : headers);
    requireNoEpochFalls(headers);
    last = headers.at(-1)!;
    conclusive = checkCertificate(roster, last, range.certificate);
    for (const { header, slices } of range.batches) {
      for (const slice of slices) {
        checkIssued(roster, slice, header);
        if (!isSignedByItsApp(slice, roster.exchange)) unsigned += BigInt(slice.count);
      }
    }
    for (const batch of range.batches) onBatch?.(batch, provenance.placement.isEncrypted);
    const part = nextPiece(afterFirstLine);
    if (part.length === 0) break;
    range = Reader.whole(part, readRange);
  }
  must(afterFirstLine(1).length === 0, "there are bytes left over");

  const verdict: ExportVerdict = {
    valid: true,
    kind: "export",
    conclusive: conclusive && isPlacedConclusively,
    partitionId: first.partition,
    ...place,
    firstOffset: String(first.firstOffset),
    nextOffset: String(nextOffset(last)),
    firstHeight: String(first.height),
    lastHeight: String(last.height),
    chainHash: hex(last.hash),
    unsigned: String(unsigned),
  };
  return { verdict, times: { firstMillis: String(first.timeMillis), lastMillis: String(last.timeMillis) } };
}
