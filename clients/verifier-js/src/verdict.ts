// "Verdicts" in docs/reference/formats.md. Numbers that may pass 2^53 are strings of decimal digits.

interface Valid {
  valid: true;
  /** False if whoever has since obtained retired keys could have made the file. Say so when you show the verdict. */
  conclusive: boolean;
  partitionId: number;
}

export interface Place {
  topic: string;
  /** The index in the topic. */
  partition: number;
  group: number;
}

export interface ReceiptVerdict extends Valid, Place {
  kind: "receipt";
  offset: string;
  timeMillis: string;
  chainHash: string;
  /** The member is the one that held the seat at the time. The app's name is that member's word. */
  /** Only a guest has an expiry, and its receipts stay valid after it. */
  publisher: { member: string; app: string; guestUntilMillis?: string };
  instance: string;
  /** When the publisher ID expires, or "0" for a named one and "1" for an app-wide one. */
  expiresAtMillis: string;
  sequence: string;
  recordHash: string;
  /** In hexadecimal, if the record is encrypted and the receipt has its key. */
  openedRecord?: string;
}

/** The message is logged, but under a wrong signature, so its publisher is the quorum's word only. */
export interface UnsignedReceiptVerdict extends Omit<ReceiptVerdict, "valid" | "kind"> {
  valid: false;
  kind: "unsigned-receipt";
  reason: string;
}

export interface ExportVerdict extends Valid, Place {
  kind: "export";
  firstOffset: string;
  nextOffset: string;
  firstHeight: string;
  lastHeight: string;
  chainHash: string;
  unsigned: string;
}

/** It says which offsets the period has. `judgeHandover` tells whether some exports show them all. */
export interface PeriodVerdict extends Valid {
  kind: "period";
  topic: string;
  sinceMillis: string;
  /** The first time that is not in it. */
  untilMillis: string;
  /** No message beyond these offsets can ever get an earlier time. The period is final if this is its end. */
  closedUntilMillis: string;
  /** A file of version 1 has none. */
  terms?: { ofACopy: boolean; cutByARecovery: boolean };
  /** By the index in the topic. */
  partitions: { partitionId: number; firstOffset: string; nextOffset: string }[];
  /** For each of those, the hash of the batch with its last message in the period. It is empty if the file has none. */
  lastHashes: string[];
}

export interface EvidenceVerdict extends Valid {
  kind: "evidence";
  offence: "fork" | "double-vote" | "two-proposals";
  group: number;
  height: string;
  culprits: { member: number; name: string; retired: boolean }[];
}

export type Verdict =
  | ReceiptVerdict
  | UnsignedReceiptVerdict
  | ExportVerdict
  | PeriodVerdict
  | EvidenceVerdict
  | { valid: false; kind?: undefined; reason: string };

/** What a receipt shows besides its verdict. */
export interface ReceiptContents {
  /** Opened, if the receipt has its key. */
  record: Uint8Array;
  /** True if the receipt lacks the key. */
  isEncrypted: boolean;
  signers: string[];
}

export interface Examination {
  verdict: Verdict;
  contents?: ReceiptContents;
  /** True for a small file that is newer than the roster. */
  needsLaterRoster?: boolean;
  /** For each of a period's partitions, the hash of the batch with the last message before it, or else nothing. */
  startHashes?: string[];
  /** Those of an export's first and last batch. */
  times?: { firstMillis: string; lastMillis: string };
}
