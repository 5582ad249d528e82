// Shows bytes that anybody may have written. They only ever become text nodes, and no character in them is invisible.

import { bytes, count } from "./format.js";

const MOST_BYTES_SHOWN = 4096;

/** Controls, direction overrides, joiners and the like, and piles of accents that would spill over other lines. */
const DECEPTIVE = /[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;

export function visible(text: string): string {
  return text.replace(DECEPTIVE, (found) => (found === "\n" ? "⟨LF⟩" : `⟨U+${codeOf(found)}⟩`));
}

const codeOf = (character: string) => character.codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0");

function asText(value: Uint8Array, isCut: boolean): string {
  try {
    // A cut may fall inside a character, which is no error while streaming.
    return visible(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(value, { stream: isCut }));
  } catch {
    return "hex " + Array.from(value, (byte) => byte.toString(16).padStart(2, "0")).join(" ");
  }
}

/** The fields of an uncompressed record (docs/guides/client.md), if `start` reaches its value and its length is right. */
function fieldsOf(start: Uint8Array, length: number) {
  const view = new DataView(start.buffer, start.byteOffset, start.length);
  let at = 0;
  const take = (size: number) => start.subarray(at, (at += size));
  const u16 = () => view.getUint16((at += 2) - 2);
  const isPresent = () => {
    const flag = view.getUint8(at++);
    if (flag > 1) throw new RangeError();
    return flag === 1;
  };
  const optionalBytes = () => (isPresent() ? take(view.getUint32((at += 4) - 4)) : undefined);
  try {
    if (isPresent()) return undefined; // compressed
    if (isPresent()) take(8); // the app's timestamp
    const key = optionalBytes();
    const headers = u16();
    for (let i = 0; i < headers; i++) {
      take(u16());
      optionalBytes();
    }
    const value = optionalBytes();
    return at === length ? { key, headers, value } : undefined;
  } catch {
    return undefined;
  }
}

/** "Sealed records" in docs/reference/encryption.md. */
const isSealed = (first: number | undefined, length: number) => first === 0x80 && length >= 85;

/** @param length of the whole record, of which `start` may be only a part */
export function Payload(props: { start: Uint8Array; length: number; isCommand: boolean }) {
  const start = props.start.subarray(0, MOST_BYTES_SHOWN);
  const { length, isCommand } = props;
  const compression = isCommand ? undefined : [, "LZ4", "zstd"][start[0] ?? 0];
  if (compression) return <span class="faint">{`${bytes(length)}, compressed with ${compression}`}</span>;
  if (!isCommand && isSealed(start[0], length)) return <span class="faint">{`${bytes(length)}, encrypted`}</span>;
  const isCut = start.length < length;
  const fields = isCommand ? undefined : fieldsOf(start, length);
  const value = fields ? fields.value : start;
  return (
    <>
      {fields?.key && <bdi class="payload key">{asText(fields.key, false)}</bdi>}
      {value ? <bdi class="payload">{asText(value, isCut)}</bdi> : <span class="faint">no value</span>}
      {isCut && <span class="faint"> … {bytes(length)} in all</span>}
      {!!fields?.headers && <span class="faint"> and {count(fields.headers, "header")}</span>}
    </>
  );
}
