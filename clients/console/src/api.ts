// What the node answers. These mirror the records in org.tallystick.node.console and .stages.

import { useEffect, useState } from "preact/hooks";

export interface Peer {
  name: string;
  address: string;
  /** Its seat is vacant. It keeps its place in the list, which is by seat. */
  hasLeft: boolean;
  isHeard: boolean;
  isVoting: boolean;
  isSlow: boolean;
  isShunned: boolean;
  offences: number;
  isProvenLiar: boolean;
}

export interface Leadership {
  partitions: number[];
  leaders: number[];
  leaderless: number[];
}

export interface Second {
  atMillis: number;
  messages: number;
  leaderChanges: number;
  batchMedianMillis: number | null;
  batchP99Millis: number | null;
  clientMeanMillis: number | null;
}

export interface Percentiles {
  p50Micros: number;
  p99Micros: number;
  maxMicros: number;
}

export interface TracedSlice {
  atMillis: number;
  partition: number;
  firstView: number;
  firstLeader: number;
  view: number;
  leader: number;
  isAcknowledged: boolean;
  totalMicros: number;
  stageMicros: Record<string, number>;
}

export interface StageSecond {
  stages: Record<string, Percentiles>;
  slowest: TracedSlice[];
}

export interface Overview {
  exchange: string;
  fingerprint: string;
  epoch: number;
  group: number;
  groups: number;
  self: number;
  quorum: number;
  nowMillis: number;
  problem: string | null;
  halt: string | null;
  isCutOff: boolean;
  noneToSpare: string | null;
  nearlyFull: string | null;
  governanceHeight: number;
  cases: number;
  members: Peer[];
  leadership: Leadership;
  seconds: Second[];
  counters: Record<string, number | undefined>;
}

/** A run of partition IDs, which its groups take in turn. */
export interface Placement {
  firstIndex: number;
  firstPartition: number;
  partitionCount: number;
  groups: number[];
}

export interface OwnNode {
  group: number;
  address: string | null;
  state: "READY" | "NEARLY_FULL" | "NOT_READY" | "GROUP_HALTED" | "STUCK" | "NO_ANSWER" | "NOT_LISTED";
  problem: string | null;
  isHere: boolean;
}

export interface Topic {
  name: string;
  owner: string;
  placements: Placement[];
  partitions: number;
  groups: number[];
  retentionMillis: number;
  retentionBytes: number;
  leastMillis: number;
  publishers: string;
  readers: string;
  mayRead: boolean;
}

export interface Proposal {
  number: number;
  state: "OPEN" | "APPROVED" | "ENACTED" | "REJECTED" | "EXPIRED" | "FAILED";
  proposer: string;
  reason: string;
  proposedAtMillis: number;
  expiresAtMillis: number;
  approvals: string[];
  rejections: string[];
  differences: { what: string; before: string | null; after: string | null }[];
  objection: string | null;
}

export interface Governance {
  height: number;
  topics: Topic[];
  proposals: Proposal[];
  proposalCount: number;
}

export interface Link {
  height: number;
  firstOffset: number;
  records: number;
  bytes: number;
  timeMillis: number;
  hash: string;
  parent: string;
  certifiedAtHeight: number;
  signers: number[];
  members: string[];
  /** `start` is in base64. */
  messages: { offset: number; publisher: string; length: number; start: string | null }[];
}

export interface ChainPage {
  height: number;
  trimmedHeight: number;
  batches: Link[];
}

export interface Case {
  id: string;
  charge: string;
}

const PATIENCE_MILLIS = 5000;

/** The node has said that what was asked for is closed to the console, or is not there. */
class Refusal extends Error {}

/** A node with several groups answers for the one that the page's address names, or else for its first. */
export function inGroup(path: string): string {
  const group = new URLSearchParams(location.search).get("group");
  return group === null ? path : `${path}${path.includes("?") ? "&" : "?"}group=${encodeURIComponent(group)}`;
}

export async function ask(path: string): Promise<Response> {
  const response = await fetch(inGroup(path), { signal: AbortSignal.timeout(PATIENCE_MILLIS) }).catch(() => {
    throw new Error("The node does not answer.");
  });
  if (response.status === 403 || response.status === 404) throw new Refusal(await response.text());
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** Runs a task again and again, never two at once, and not while the tab is hidden. Returns what stops it. */
export function repeat(gapMillis: number, task: () => Promise<void>): () => void {
  let isStopped = false;
  const run = async () => {
    if (isStopped) return;
    if (!document.hidden) await task();
    setTimeout(run, gapMillis);
  };
  void run();
  return () => (isStopped = true);
}

/** Keeps asking for one path, and at once if `version` changes. Only a refusal hides the answer before. */
export function usePolled<T>(path: string, gapMillis: number, version?: unknown): { value?: T; error?: string } {
  const [state, setState] = useState<{ path?: string; value?: T; error?: string }>({});
  useEffect(() => {
    let isWanted = true;
    const stop = repeat(gapMillis, async () => {
      try {
        const value = (await (await ask(path)).json()) as T;
        if (isWanted) setState({ path, value });
      } catch (error) {
        const kept = (last: typeof state) => (last.path !== path || error instanceof Refusal ? undefined : last.value);
        if (isWanted) setState((last) => ({ path, value: kept(last), error: (error as Error).message }));
      }
    });
    return () => {
      isWanted = false;
      stop();
    };
  }, [path, gapMillis, version]);
  return state.path === path ? state : {};
}

export function topicOf(topics: Topic[], partition: number): Topic | undefined {
  return topics.find((topic) => placeIn(topic, partition));
}

/** The index in the topic, and the group, of the partition with this ID. */
export function placeIn(topic: Topic, partition: number): { index: number; group: number } | undefined {
  for (const { firstIndex, firstPartition, partitionCount, groups } of topic.placements) {
    const step = partition - firstPartition;
    if (0 <= step && step < partitionCount) return { index: firstIndex + step, group: groups[step % groups.length]! };
  }
  return undefined;
}

export function partitionId(topic: Topic, index: number): number {
  const { firstIndex, firstPartition } = topic.placements.findLast((placement) => placement.firstIndex <= index)!;
  return firstPartition + index - firstIndex;
}

export function partitionName(topics: Topic[], partition: number): string {
  const topic = topicOf(topics, partition);
  if (topic) return `${topic.name} / ${placeIn(topic, partition)!.index}`;
  return partition === 0 ? "The governance log" : `Partition ${partition}`;
}
