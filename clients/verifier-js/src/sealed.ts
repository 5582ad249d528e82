// "Sealed records" in docs/reference/encryption.md.

import { gcm } from "@noble/ciphers/aes.js";
import { numberToBytesBE } from "@noble/curves/utils.js";
import type { SignedSlice } from "./log.js";
import { Domain, H } from "./tree.js";
import { type Bytes, concat, Invalid, must, same, u32 } from "./wire.js";

const MARK = 0x80;
const COMMITMENT_AT = 1 + 12 + 24;
const CIPHERTEXT_AT = COMMITMENT_AT + 32;
const NONCE_BYTES = 12;
const TAG_BYTES = 16;
const WRONG_KEY = "the key in the receipt does not open its message";

export const isSealed = (record: Bytes): boolean => record.length >= CIPHERTEXT_AT + TAG_BYTES && record[0] === MARK;

/** Opens the slice's record at that index. */
export function openSealed(record: Bytes, key: Bytes, slice: SignedSlice, index: number): Bytes {
  must(same(H(Domain.messageKey, key), record.subarray(COMMITMENT_AT, CIPHERTEXT_AT)), WRONG_KEY);
  const sequence = numberToBytesBE(slice.firstSequence + BigInt(index), 8);
  const origin = concat(u32(slice.partition), slice.encodedPublisher, sequence);
  try {
    return gcm(key, new Uint8Array(NONCE_BYTES), origin).decrypt(record.subarray(CIPHERTEXT_AT));
  } catch {
    throw new Invalid(WRONG_KEY);
  }
}
