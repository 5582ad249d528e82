// Says in words what the verifier found.

import type { ComponentChildren } from "preact";
import type {
  EvidenceVerdict,
  Examination,
  ExportVerdict,
  PeriodVerdict,
  ReceiptVerdict,
} from "../../verifier-js/src/index.js";
import type { ReceiptContents, UnsignedReceiptVerdict } from "../../verifier-js/src/verdict.js";
import { count, moment, whole } from "./format.js";
import { messageFacts } from "./message.js";
import { visible } from "./payload.js";

const OFFENCES = {
  fork: "attested two batches that cannot both be in the log",
  "double-vote": "voted for two different batches in one place",
  "two-proposals": "as leader, backed two different batches in one place",
};

const RETIRED_KEYS =
  "It rests on retired keys, or on no more members than may lie today. Anybody who has obtained those keys could have made it.";

function Facts({ of }: { of: Record<string, ComponentChildren> }) {
  return (
    <dl>
      {Object.entries(of).map(([name, value]) => (
        <>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </>
      ))}
    </dl>
  );
}

function receiptFacts(verdict: ReceiptVerdict | UnsignedReceiptVerdict, contents: ReceiptContents) {
  return {
    ...messageFacts(contents),
    ...(verdict.openedRecord !== undefined && {
      Encrypted: "Its key shows what the publisher sealed. Any reader can check that it could open it too.",
    }),
    Topic: verdict.topic,
    "Published by": `${verdict.publisher.member}/${verdict.publisher.app}, as its message ${verdict.sequence}`,
    ...(verdict.publisher.guestUntilMillis && { Guest: `until ${moment(verdict.publisher.guestUntilMillis)}` }),
    "Logged at": `offset ${verdict.offset} of partition ${verdict.partition}, in group ${verdict.group}`,
    Time: moment(verdict.timeMillis),
    "Signed by": contents.signers.join(", "),
    "Chain hash": <code>{verdict.chainHash}</code>,
  };
}

function exportFacts(verdict: ExportVerdict, { times }: Examination) {
  return {
    Topic: verdict.topic,
    Messages: `${whole(BigInt(verdict.nextOffset) - BigInt(verdict.firstOffset))}, from offset ${verdict.firstOffset}`,
    Logged: `${moment(times!.firstMillis)} to ${moment(times!.lastMillis)}`,
    Batches: `heights ${verdict.firstHeight} to ${verdict.lastHeight} of partition ${verdict.partition}, in group ${verdict.group}`,
    "Chain hash": <code>{verdict.chainHash}</code>,
  };
}

function periodFacts({ topic, partitions, sinceMillis, untilMillis }: PeriodVerdict) {
  return {
    Topic: `${topic}, with ${count(partitions.length, "partition")}`,
    Period: `from ${sinceMillis === "0" ? "the beginning" : moment(sinceMillis)} until ${moment(untilMillis)}`,
    Messages: whole(partitions.reduce((sum, of) => sum + BigInt(of.nextOffset) - BigInt(of.firstOffset), 0n)),
  };
}

function evidenceFacts(verdict: EvidenceVerdict) {
  return {
    Names: verdict.culprits.map(({ name, retired }) => name + (retired ? " (by a retired key)" : "")).join(", "),
    Offence: OFFENCES[verdict.offence],
    Where: `height ${verdict.height} of the partition with ID ${verdict.partitionId}, in group ${verdict.group}`,
  };
}

export function VerdictCard({ file, examination }: { file: string; examination: Examination }) {
  const { verdict, contents } = examination;
  const heading = (words: string) => (
    <h3>
      {words} <bdi class="faint">{visible(file)}</bdi>
    </h3>
  );
  if (verdict.kind === "unsigned-receipt") {
    return (
      <article class="verdict warn">
        {heading("Logged, but not signed")}
        <p>Its sender put a wrong signature on it. That this app published it is the quorum's word only.</p>
        {!verdict.conclusive && <p>{RETIRED_KEYS}</p>}
        <Facts of={receiptFacts(verdict, contents!)} />
      </article>
    );
  }
  if (examination.needsLaterRoster) {
    return (
      <article class="verdict warn">
        {heading("Cannot be checked with this roster")}
        <p>It may be true, but {!verdict.valid && verdict.reason}.</p>
      </article>
    );
  }
  if (!verdict.valid) {
    return (
      <article class="verdict bad">
        {heading("✗ Not valid")}
        <p>It proves nothing under this roster: {verdict.reason}.</p>
      </article>
    );
  }
  const facts =
    verdict.kind === "receipt"
      ? receiptFacts(verdict, contents!)
      : verdict.kind === "export"
        ? exportFacts(verdict, examination)
        : verdict.kind === "period"
          ? periodFacts(verdict)
          : evidenceFacts(verdict);
  const hasUnsigned = verdict.kind === "export" && verdict.unsigned !== "0";
  return (
    <article class={`verdict ${verdict.conclusive && !hasUnsigned ? "good" : "warn"}`}>
      {heading(`✓ Valid ${verdict.kind}${verdict.conclusive ? "" : ", but not conclusive"}`)}
      {!verdict.conclusive && <p>{RETIRED_KEYS}</p>}
      {hasUnsigned && <p>{verdict.unsigned} of its messages are in the log without a right signature by their app.</p>}
      <Facts of={facts} />
    </article>
  );
}
