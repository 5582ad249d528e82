// Checks the receipts of a topic as an app consumes them, such as from the gateway's __receipts.TOPIC.

import { type Content, contentOf } from "./content.js";
import { examine } from "./examine.js";
import type { Roster } from "./roster.js";
import type { ReceiptVerdict } from "./verdict.js";
import { Invalid, must } from "./wire.js";

export interface ProvenMessage {
  verdict: ReceiptVerdict;
  /** Undefined if it is encrypted, or is not a record. */
  content: Content | undefined;
  /** True if its offset lies below one that the stream has had. It is as well proven as any. */
  isRepeat: boolean;
}

/** A true receipt, with messages missing before it. They may have expired, or be withheld. */
export class Gap extends Invalid {
  constructor(
    readonly partition: number,
    readonly firstOffset: bigint,
    readonly nextOffset: bigint,
  ) {
    super(`offsets ${firstOffset} to ${nextOffset - 1n} of partition ${partition} are missing`);
  }
}

export class ReceiptStream {
  /** By partition, the offset that must come next. Save it to go on later, and set an entry to accept a gap. */
  readonly nextOffsets: Map<number, bigint>;

  /** @param nextOffsets a partition that is not in it must begin at offset 0 */
  constructor(
    private readonly roster: Roster,
    private readonly topic: string,
    nextOffsets: Iterable<[number, bigint]> = [],
  ) {
    this.nextOffsets = new Map(nextOffsets);
  }

  /** Throws {@link Gap}, or {@link Invalid} unless it is a valid and conclusive receipt of the topic. Neither moves the stream on. */
  accept(receipt: Uint8Array): ProvenMessage {
    const { verdict, contents } = examine(receipt, this.roster);
    if (!verdict.valid) throw new Invalid(verdict.reason);
    must(verdict.kind === "receipt", "it is not a receipt");
    must(verdict.conclusive, "it rests on retired keys");
    must(verdict.topic === this.topic, `it is of the topic ${verdict.topic}`);
    const offset = BigInt(verdict.offset);
    const expected = this.nextOffsets.get(verdict.partition) ?? 0n;
    if (offset > expected) throw new Gap(verdict.partition, expected, offset);
    if (offset === expected) this.nextOffsets.set(verdict.partition, offset + 1n);
    return { verdict, content: contentOf(contents!.record), isRepeat: offset < expected };
  }
}
