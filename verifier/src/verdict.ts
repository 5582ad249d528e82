// "Verdicts" in docs/protocol.md. Numbers that may pass 2^53 are strings of decimal digits.

interface Valid {
  valid: true;
  /** False if whoever has since obtained retired keys could have made the file. Say so when you show the verdict. */
  conclusive: boolean;
  partition: number;
}

export interface ReceiptVerdict extends Valid {
  kind: "receipt";
  offset: string;
  timeMillis: string;
  chainHash: string;
  member: number;
  app: string;
  instance: string;
  /** When the publisher ID expires, or "0" for a named one. */
  expiresAtMillis: string;
  sequence: string;
  recordHash: string;
}

export interface ExportVerdict extends Valid {
  kind: "export";
  firstOffset: string;
  nextOffset: string;
  firstHeight: string;
  lastHeight: string;
  chainHash: string;
  unsigned: string;
}

export interface EvidenceVerdict extends Valid {
  kind: "evidence";
  offence: "fork" | "double-vote" | "two-proposals";
  group: number;
  height: string;
  culprits: { member: number; name: string; retired: boolean }[];
}

export type Verdict = ReceiptVerdict | ExportVerdict | EvidenceVerdict | { valid: false; reason: string };

/** What a valid receipt shows besides its verdict. */
export interface ReceiptContents {
  record: Uint8Array;
  /** The name of the member whose app published it, as it was at the time. */
  memberName: string;
  signers: string[];
}

export interface Examination {
  verdict: Verdict;
  contents?: ReceiptContents;
}
