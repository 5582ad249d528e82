// Reads the files of a hand-over, for the rules in handover.ts.

import { beginsLikeOne, dispatch, isAPeriod, unlessInvalid } from "./examine.js";
import { type Exhibit, type Handover, type Holder, judge, stretchesOf } from "./handover.js";
import { ExportKeys } from "./keys.js";
import { nextOffset } from "./log.js";
import type { Roster } from "./roster.js";
import { type Source, sourceOf } from "./source.js";
import type { Examination } from "./verdict.js";
import { type Bytes, hex } from "./wire.js";

export interface GivenFile {
  /** With its folders, if it has any, and a slash after each. */
  name: string;
  /** Or a function that lends a source at the file's start to its argument. That may be called twice. */
  contents: Bytes | (<T>(use: (source: Source) => T) => T);
}

export interface JudgedFiles extends Handover {
  /** Those that were given, but for the keys of exports. The numbers of files are places in this list. */
  files: (Examination & { name: string })[];
}

const KEYS = ".keys";
const PART = /(^|\/)period-part-[0-9]{4}\.export$/;
const IN_A_COPY = /(^|\/)until-[0-9]{8}T[0-9]{6}\.[0-9]{3}Z\/[^/]+$/;
const UNFINISHED = /(^|\/)(\.period-lock|\.period-draft\/[^/]+|\.draft[0-9]+\.tmp)$/;

function read<T>({ contents }: GivenFile, use: (source: Source) => T): T {
  return typeof contents === "function" ? contents(use) : use(sourceOf(contents));
}

/** True for what a follower has not finished, and for a hidden file of another kind. Its name must be from that folder on. */
export function isLeftOutOfAFolder(file: GivenFile): boolean {
  const { name } = file;
  const isNamedAsAReceipt = name.endsWith(".receipt") && !/(^|\/)\._[^/]*$/.test(name);
  const mayBeAProof = () => isNamedAsAReceipt || read(file, beginsLikeOne);
  return UNFINISHED.test(name) || (/(^|\/)\./.test(name) && !mayBeAProof());
}

/** By partition, the offsets of the periods' first and last messages, in rising order. */
function edgesOf(periods: Examination[]): Map<number, bigint[]> {
  const edges = new Map<number, bigint[]>();
  for (const { verdict } of periods) {
    for (const { partitionId, first, next } of verdict.kind === "period" ? stretchesOf(verdict) : []) {
      if (!edges.has(partitionId)) edges.set(partitionId, []);
      if (first < next) edges.get(partitionId)!.push(first, next - 1n);
    }
  }
  for (const offsets of edges.values()) offsets.sort((a, b) => Number(a - b));
  return edges;
}

function examineWith(file: GivenFile, keyFile: GivenFile | undefined, roster: Roster, edges: Map<number, bigint[]>) {
  const holders = new Map<bigint, Holder>();
  let passed = 0;
  const examine = (keys?: ExportKeys) => {
    const examination = read(file, (source) =>
      dispatch(source, roster, (batch, isEncrypted) => {
        const { header } = batch;
        const offsets = edges.get(header.partition) ?? [];
        for (; passed < offsets.length && offsets[passed]! < nextOffset(header); passed++) {
          if (offsets[passed]! >= header.firstOffset) {
            holders.set(offsets[passed]!, { hash: hex(header.hash), timeMillis: header.timeMillis });
          }
        }
        if (isEncrypted) keys?.open(batch);
      }),
    );
    keys?.finish();
    return examination;
  };
  const examination = unlessInvalid(() =>
    keyFile ? read(keyFile, (source) => examine(new ExportKeys(source))) : examine(),
  );
  return { examination, holders };
}

/** Judges files of any kinds together, and says whether each period among them is whole. No contents make it throw. */
export function judgeHandover(given: GivenFile[], roster: Roster): JudgedFiles {
  const byName = new Map(given.map((file) => [file.name, file]));
  const files = given.filter(({ name }) => !(name.endsWith(KEYS) && byName.has(name.slice(0, -KEYS.length))));
  const keysOf = (file: GivenFile) => byName.get(file.name + KEYS);

  // The periods say which batches of an export to remember.
  const ofPeriods = new Map(
    files
      .filter((file) => read(file, isAPeriod))
      .map((file) => [file, examineWith(file, keysOf(file), roster, new Map())]),
  );
  const edges = edgesOf([...ofPeriods.values()].map(({ examination }) => examination));
  const found = files.map((file) => ofPeriods.get(file) ?? examineWith(file, keysOf(file), roster, edges));
  const exhibits = files.map((file, i): Exhibit => ({
    verdict: found[i]!.examination.verdict,
    holders: found[i]!.holders,
    startHashes: found[i]!.examination.startHashes ?? [],
    hasKeys: keysOf(file) !== undefined,
    isNamedAsAPart: PART.test(file.name),
    liesInACopy: IN_A_COPY.test(file.name),
  }));
  return { ...judge(exhibits), files: files.map(({ name }, i) => ({ name, ...found[i]!.examination })) };
}
