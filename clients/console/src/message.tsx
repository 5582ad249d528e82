// Shows all of a proven message.

import { useState } from "preact/hooks";
import { contentOf, type ReceiptContents } from "../../verifier-js/src/index.js";
import { bytes, moment } from "./format.js";
import { asText, MOST_BYTES_SHOWN, visible } from "./payload.js";

function save(value: Uint8Array): void {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([value.slice()], { type: "application/octet-stream" }));
  link.download = "message.bin";
  link.click();
  URL.revokeObjectURL(link.href);
}

/** Lines stay lines, and each line feed is still spelled out, so that what follows cannot pass for our own words. */
function Whole({ value, isKey }: { value: Uint8Array; isKey?: boolean }) {
  const [isOpen, setOpen] = useState(false);
  const isLong = value.length > MOST_BYTES_SHOWN;
  const shown = isOpen ? value : value.subarray(0, MOST_BYTES_SHOWN);
  return (
    <>
      <bdi class={isKey ? "payload whole key" : "payload whole"}>
        {asText(shown, shown.length < value.length)
          .split("⟨LF⟩")
          .map((line, i) => (i === 0 ? line : [<span class="faint">⟨LF⟩</span>, <br />, line]))}
      </bdi>
      {isLong && (
        <p>
          {!isOpen && <button onClick={() => setOpen(true)}>Show all {bytes(value.length)}</button>}{" "}
          <button onClick={() => save(value)}>Save</button>
        </p>
      )}
    </>
  );
}

export function messageFacts({ record, isEncrypted }: ReceiptContents) {
  if (isEncrypted) return { Message: <span class="faint">{bytes(record.length)}, encrypted</span> };
  const content = contentOf(record);
  if (!content) return { "Not a record": <Whole value={record} /> };
  const { key, value, headers, timestampMillis } = content;
  return {
    Message: value ? <Whole value={value} /> : <span class="faint">no value</span>,
    ...(key && { Key: <Whole value={key} isKey /> }),
    ...(headers.length > 0 && {
      Headers: headers.map(({ name, value }) => (
        <div>
          <bdi class="payload key">{visible(name)}</bdi> {value && <Whole value={value} />}
        </div>
      )),
    }),
    ...(timestampMillis !== undefined && { Timestamp: `${moment(String(timestampMillis))}, by the publisher's word` }),
  };
}
