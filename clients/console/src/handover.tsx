// The verdict on all files together, in the words of `tally verify`.

import type { Finding, JudgedFiles } from "../../verifier-js/src/index.js";
import { count, moment, whole } from "./format.js";
import { visible } from "./payload.js";

function headingOf(valid: boolean, conclusive: boolean, final: boolean): string {
  return !valid ? "NOT WHOLE" : !conclusive ? "NOT CONCLUSIVE" : final ? "WHOLE" : "WHOLE SO FAR";
}

function Period({ period, lacks, conclusive, final, hasOlder }: Finding) {
  const { topic, partitions, sinceMillis, untilMillis, terms } = period;
  const messages = partitions.reduce((sum, of) => sum + BigInt(of.nextOffset) - BigInt(of.firstOffset), 0n);
  const since = sinceMillis === "0" ? "the beginning" : moment(sinceMillis);
  const subject = `${whole(messages)} ${messages === 1n ? "message" : "messages"} of ${topic}, from ${since} until ${moment(untilMillis)}`;
  if (lacks.length > 0) {
    return (
      <p>
        MISSING: The period of {subject} lacks {lacks.join(", and ")}.
      </p>
    );
  }
  return (
    <p>
      {headingOf(true, conclusive, final)}: {subject}.
      {!terms &&
        " Its proof is of version 1, which cannot show whether a recovery has cut into the period, or whether these exports hold messages that one gave up."}
      {terms?.cutByARecovery &&
        " A recovery may have cut into this period. Messages that it gave up are no longer in the log, even if they had been acknowledged."}
      {!final && " It was made within 30 s of its end, so a message that was logged afterwards can have a time in it."}
      {hasOlder && " It also has messages from before its beginning."}
    </p>
  );
}

/** Comes first, so that one bad file among fifty is not missed. */
export function Summary({ files, periods, partsWithoutProof, valid, conclusive }: JudgedFiles) {
  const failed = files.filter(({ verdict }) => !verdict.valid);
  const weak = files.filter(({ verdict }) => verdict.valid && !verdict.conclusive);
  const isOfPeriods = periods.length + partsWithoutProof.length > 0;
  if (files.length < 2 && !isOfPeriods) return null;
  const final = periods.every((period) => period.final);
  const passed = `${files.length - failed.length - weak.length} of ${count(files.length, "file")} valid and conclusive.`;
  const names = (label: string, some: JudgedFiles["files"]) =>
    some.length > 0 && (
      <p>
        {label}: <bdi>{some.map(({ name }) => visible(name)).join(", ")}</bdi>
      </p>
    );
  return (
    <div class={`summary notice ${!valid ? "bad" : conclusive && final ? "good" : "warn"}`}>
      <strong>{isOfPeriods ? headingOf(valid, conclusive, final) : passed}</strong>
      {names("Did not pass", failed)}
      {names("Not conclusive", weak)}
      {names(
        "MISSING: No valid whole.period shows that these parts are all",
        partsWithoutProof.map((file) => files[file]!),
      )}
      {periods.map((period) => (
        <Period {...period} />
      ))}
    </div>
  );
}
