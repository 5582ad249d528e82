// The overview, kept up to date, with what only its history shows: the plots, and when each leader changed.

import { useEffect, useState } from "preact/hooks";
import { ask, type Overview, repeat } from "./api.js";

const POLL_MILLIS = 400;
export const PLOT_MILLIS = 300_000;

export interface Live extends Overview {
  /** By partition ID, when this page last saw its leader change, by `performance.now`. */
  changedAt: Map<number, number>;
}

function merge(before: Live | undefined, next: Overview): Live {
  if (!before) return { ...next, changedAt: new Map() };
  // Partitions are only ever added at the end, so one index means one partition.
  const { partitions, leaders } = before.leadership;
  leaders.forEach((leader, i) => {
    const isSamePartition = next.leadership.partitions[i] === partitions[i];
    if (isSamePartition && next.leadership.leaders[i] !== leader)
      before.changedAt.set(partitions[i]!, performance.now());
  });
  const kept = before.seconds.filter((second) => second.atMillis > next.nowMillis - PLOT_MILLIS);
  return { ...next, seconds: [...kept, ...next.seconds], changedAt: before.changedAt };
}

export function useLive(): { live?: Live; error?: string } {
  const [state, setState] = useState<{ live?: Live; error?: string }>({});
  useEffect(() => {
    let live: Live | undefined;
    const askSince = async (millis: number): Promise<Overview> =>
      (await ask(`console/overview?since=${millis}`)).json();
    return repeat(POLL_MILLIS, async () => {
      try {
        const next = await askSince(live?.seconds.at(-1)?.atMillis ?? 0);
        // Under `tally dev` another node takes over when this one is killed, and it has a history of its own.
        const isOtherNode = live && (live.self !== next.self || live.fingerprint !== next.fingerprint);
        live = isOtherNode ? merge(undefined, await askSince(0)) : merge(live, next);
        setState({ live });
      } catch (error) {
        setState({ live, error: (error as Error).message });
      }
    });
  }, []);
  return state;
}

export const presentMembers = (live: Live) => live.members.filter((peer) => !peer.hasLeft);
