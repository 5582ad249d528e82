// "Exports" in docs/protocol.md. One part is in memory at a time.

import { checkCertificate, MOST_HEADERS, readQuorumProof } from "./certificate.js";
import { applySetting, readSetting } from "./changes.js";
import { type Header, isSignedByItsApp, nextOffset, readBatch, requireChain } from "./log.js";
import type { Roster } from "./roster.js";
import { MOST_PIECE_BYTES, type Source } from "./source.js";
import { Domain, H } from "./tree.js";
import type { ExportVerdict } from "./verdict.js";
import { type Bytes, hex, must, Reader, same, u32 } from "./wire.js";

const MOST_RANGE_BYTES = 16_777_216;

function nextPiece(source: Source): Bytes {
  const length = new Reader(source(4)).u32();
  must(length <= MOST_PIECE_BYTES, "a part is too large");
  return new Reader(source(length)).take(length);
}

function readRange(reader: Reader) {
  const batches = reader.list(1, MOST_HEADERS, readBatch);
  must(batches.reduce((sum, batch) => sum + batch.length, 0) <= MOST_RANGE_BYTES, "a range is too large");
  return { batches, certificate: readQuorumProof(reader, true) };
}

export function checkExport(afterFirstLine: Source, known: Roster): ExportVerdict {
  const setting = Reader.whole(nextPiece(afterFirstLine), readSetting);
  let range = Reader.whole(nextPiece(afterFirstLine), readRange);
  const first = range.batches[0]!.header;
  const roster = applySetting(known, setting, first.group);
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
    last = headers.at(-1)!;
    conclusive = checkCertificate(roster, last, range.certificate);
    for (const slice of range.batches.flatMap((batch) => batch.slices)) {
      if (!isSignedByItsApp(slice, roster.exchange, roster.seats)) unsigned += BigInt(slice.count);
    }
    const part = nextPiece(afterFirstLine);
    if (part.length === 0) break;
    range = Reader.whole(part, readRange);
  }
  must(afterFirstLine(1).length === 0, "there are bytes left over");

  return {
    valid: true,
    kind: "export",
    conclusive,
    partition: first.partition,
    firstOffset: String(first.firstOffset),
    nextOffset: String(nextOffset(last)),
    firstHeight: String(first.height),
    lastHeight: String(last.height),
    chainHash: hex(last.hash),
    unsigned: String(unsigned),
  };
}
