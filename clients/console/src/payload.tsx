// Shows bytes that anybody may have written. They only ever become text nodes, and no character in them is invisible.

import { bytes, count } from "./format.js";

export const MOST_BYTES_SHOWN = 4096;

/** Controls, direction overrides, joiners and the like, and piles of accents that would spill over other lines. */
const DECEPTIVE = /[\p{C}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}]|(?<=\p{M}{2})\p{M}/gu;

export function visible(text: string): string {
  return text.replace(DECEPTIVE, (found) => (found === "\n" ? "⟨LF⟩" : `⟨U+${codeOf(found)}⟩`));
}

const codeOf = (character: string) => character.codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0");

export function asText(value: Uint8Array, isCut: boolean): string {
  try {
    // A cut may fall inside a character, which is no error while streaming.
    return visible(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(value, { stream: isCut }));
  } catch {
    return "hex " + Array.from(value, (byte) => byte.toString(16).padStart(2, "0")).join(" ");
  }
}

/** A key or a value, of which `start` may be only a part. */
type Field = { start: Uint8Array; length: number };

/**
 * The fields of an uncompressed record (docs/guides/client.md), "unreached" if `start` ends before its value, or undefined
 * if the bytes are not a record.
 */
function fieldsOf(start: Uint8Array, length: number) {
  const view = new DataView(start.buffer, start.byteOffset, start.length);
  let at = 0;
  const take = (size: number): Field => ({ start: start.subarray(at, (at += size)), length: size });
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
    return at > start.length && at <= length ? "unreached" : undefined;
  }
}

/** "Sealed records" in docs/reference/encryption.md. */
const isSealed = (first: number | undefined, length: number) => first === 0x80 && length >= 85;

function Boxed({ field, isKey }: { field: Field; isKey?: boolean }) {
  const shown = field.start.subarray(0, MOST_BYTES_SHOWN);
  const isCut = shown.length < field.length;
  return (
    <>
      <bdi class={isKey ? "payload key" : "payload"}>{asText(shown, isCut)}</bdi>
      {isCut && <span class="faint"> … {bytes(field.length)} in all</span>}
    </>
  );
}

/** @param length of the whole record, of which `start` may be only a part */
export function Payload({ start, length, isCommand }: Field & { isCommand: boolean }) {
  const compression = isCommand ? undefined : [, "LZ4", "zstd"][start[0] ?? 0];
  if (compression) return <span class="faint">{`${bytes(length)}, compressed with ${compression}`}</span>;
  if (!isCommand && isSealed(start[0], length)) return <span class="faint">{`${bytes(length)}, encrypted`}</span>;
  if (isCommand) return <Boxed field={{ start, length }} />;
  const fields = fieldsOf(start, length);
  if (fields === "unreached")
    return <span class="faint">{`${bytes(length)}, with too long a key or headers to show the value here`}</span>;
  if (!fields)
    return (
      <>
        <span class="faint">not a record: </span>
        <Boxed field={{ start, length }} />
      </>
    );
  return (
    <>
      {fields.value ? <Boxed field={fields.value} /> : <span class="faint">no value</span>}
      {fields.key && (
        <>
          <span class="faint"> with the key </span>
          <Boxed field={fields.key} isKey />
        </>
      )}
      {!!fields.headers && <span class="faint"> and {count(fields.headers, "header")}</span>}
    </>
  );
}
