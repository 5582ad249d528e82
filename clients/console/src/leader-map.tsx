// The map of leaders. Each partition is drawn in the band of its usual leader, so a calm exchange is solid bands, and a
// storm is one that breaks up. It is a canvas, so that thousands of partitions add nothing to the document.

import { useEffect, useRef, useState } from "preact/hooks";
import { partitionName, type Topic } from "./api.js";
import { colourOf } from "./format.js";
import type { Live } from "./live.js";

const FLASH_MILLIS = 3000;
const FRAME_MILLIS = 80;
const BAND_HEIGHT = 49;
const LEADERLESS = "#ff4d5e";
const ASLEEP = "#39445a";

export interface Cell {
  partition: number;
  leader: number;
  isLeaderless: boolean;
}

export function cellsOf({ leadership }: Live): Cell[] {
  const leaderless = new Set(leadership.leaderless);
  return leadership.partitions.map((partition, i) => ({
    partition,
    leader: leadership.leaders[i]!,
    isLeaderless: leaderless.has(partition),
  }));
}

/** By usual leader, which is the leader of view 0. */
export function bandsOf(live: Live): Cell[][] {
  const bands = live.members.map((): Cell[] => []);
  const occupied = bands.filter((_, member) => !live.members[member]!.hasLeft);
  for (const cell of cellsOf(live)) occupied[cell.partition % occupied.length]!.push(cell);
  return bands;
}

/** The largest squares of which `most` fit. */
function layout(most: number, width: number, height: number) {
  let side = 24;
  while (side > 3 && Math.floor(width / side) * Math.floor(height / side) < most) side--;
  const columns = Math.max(1, Math.floor(width / side));
  return { side, columns, rows: Math.max(1, Math.ceil(most / columns)) };
}

/** Returns whether anything is still fading. */
function draw(pen: CanvasRenderingContext2D, cells: Cell[], live: Live, side: number, columns: number): boolean {
  const now = performance.now();
  const size = side - (side > 12 ? 2 : side > 3 ? 1 : 0);
  let isFading = false;
  cells.forEach(({ partition, leader, isLeaderless }, i) => {
    const fill = (colour: string) => {
      pen.fillStyle = colour;
      pen.fillRect((i % columns) * side, Math.floor(i / columns) * side, size, size);
    };
    fill(isLeaderless ? LEADERLESS : live.members[leader]!.isHeard ? colourOf(leader) : ASLEEP);
    const glow = 1 - (now - (live.changedAt.get(partition) ?? -Infinity)) / FLASH_MILLIS;
    if (glow > 0 && !isLeaderless) {
      fill(`rgb(255 255 255 / ${glow})`);
      isFading = true;
    }
  });
  return isFading;
}

/** @param most cells in any band beside it, so that all have squares of one size */
export function Band(props: { cells: Cell[]; most: number; height?: number; live: Live; topics: Topic[] }) {
  const { cells, live } = props;
  const canvas = useRef<HTMLCanvasElement>(null);
  const [width, setWidth] = useState(0);
  const [pointer, setPointer] = useState<{ x: number; y: number }>();
  const { side, columns, rows } = layout(props.most, width, props.height ?? BAND_HEIGHT);

  useEffect(() => {
    const sizes = new ResizeObserver(([entry]) => setWidth(Math.floor(entry!.contentRect.width)));
    sizes.observe(canvas.current!.parentElement!);
    return () => sizes.disconnect();
  }, []);
  useEffect(() => {
    if (width === 0) return;
    const element = canvas.current!;
    Object.assign(element, { width: width * devicePixelRatio, height: rows * side * devicePixelRatio });
    Object.assign(element.style, { width: `${width}px`, height: `${rows * side}px` });
    const pen = element.getContext("2d")!;
    pen.scale(devicePixelRatio, devicePixelRatio);
    let timer: number;
    const paint = () => {
      if (draw(pen, cells, live, side, columns)) timer = window.setTimeout(paint, FRAME_MILLIS);
    };
    paint();
    return () => clearTimeout(timer);
  }, [live, cells.length, cells[0]?.partition, width]);

  const cellAt = (x: number, y: number) =>
    x < columns * side ? cells[Math.floor(y / side) * columns + Math.floor(x / side)] : undefined;
  const hovered = pointer && cellAt(pointer.x, pointer.y);
  const open = (event: MouseEvent) => {
    const cell = cellAt(event.offsetX, event.offsetY);
    if (cell) location.hash = `#/partition/${cell.partition}`;
  };
  return (
    <div class="band">
      <canvas
        ref={canvas}
        role="img"
        aria-label={`The leaders of ${cells.length} partitions`}
        onMouseMove={(event) => setPointer({ x: event.offsetX, y: event.offsetY })}
        onMouseLeave={() => setPointer(undefined)}
        onClick={open}
      />
      {hovered && (
        <div class="tip" style={{ left: `${Math.min(pointer.x, width - 240)}px`, top: `${pointer.y + 18}px` }}>
          <b>{partitionName(props.topics, hovered.partition)}</b>
          <br />
          {hovered.isLeaderless ? "waits for" : "led by"} {live.members[hovered.leader]!.name}
        </div>
      )}
    </div>
  );
}
