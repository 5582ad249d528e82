import { useEffect, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import type { Second } from "./api.js";

const HEIGHT = 132;
const LEAST_SECONDS_SHOWN = 60;

interface Props {
  title: string;
  seconds: Second[];
  lines: { name: string; colour: string; field: keyof Second }[];
  format: (value: number) => string;
}

function optionsFor({ lines, format }: Props, onCursor: (index: number | null) => void): uPlot.Options {
  const axis = {
    stroke: "#8b98ab",
    font: "11px system-ui",
    grid: { stroke: "#212a38", width: 1 },
    ticks: { show: false },
  };
  const clock = (seconds: number) => new Date(seconds * 1000).toISOString().slice(11, 19);
  return {
    width: 0,
    height: HEIGHT,
    padding: [8, 24, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "overview" } },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - LEAST_SECONDS_SHOWN), last] },
      y: { range: (_, __, most) => [0, Math.max(4, (most ?? 0) * 1.1)] },
    },
    axes: [
      { ...axis, size: 22, space: 90, values: (_, ticks) => ticks.map(clock) },
      { ...axis, size: 52, space: 26, values: (_, ticks) => ticks.map(format) },
    ],
    series: [
      {},
      ...lines.map(({ colour }, i) => ({
        stroke: colour,
        width: 1.5,
        fill: i === 0 ? colour + "24" : undefined,
        // A lone measurement between two idle seconds has no line, and would not be seen.
        points: { show: false, size: 3, fill: colour, filter: lonePoints },
      })),
    ],
    hooks: { setCursor: [(plot) => onCursor(plot.cursor.idx ?? null)] },
  };
}

function lonePoints(plot: uPlot, series: number): number[] {
  const values = plot.data[series]!;
  return Array.from(values.keys()).filter((i) => values[i] != null && values[i - 1] == null && values[i + 1] == null);
}

export function Plot(props: Props) {
  const { title, seconds, lines, format } = props;
  const frame = useRef<HTMLDivElement>(null);
  const plot = useRef<uPlot>(null);
  const [cursor, setCursor] = useState<number | null>(null);
  useEffect(() => {
    const made = (plot.current = new uPlot(optionsFor(props, setCursor), [[]], frame.current!));
    const sizes = new ResizeObserver(([entry]) => made.setSize({ width: entry!.contentRect.width, height: HEIGHT }));
    sizes.observe(frame.current!);
    return () => {
      sizes.disconnect();
      made.destroy();
    };
  }, []);
  useEffect(() => {
    const times = seconds.map((second) => second.atMillis / 1000);
    plot.current!.setData([times, ...lines.map(({ field }) => seconds.map((second) => second[field]))]);
  }, [seconds.at(-1)?.atMillis]);

  const shown = seconds.at(cursor ?? -1);
  return (
    <section class="card">
      <h2 class="with-legend">
        {title}
        <span class="legend">
          {lines.map(({ name, colour, field }) => (
            <span>
              <i class="swatch" style={{ background: colour }} /> {lines.length > 1 && name}{" "}
              {(lines.length === 1 || cursor !== null) && <b>{shown?.[field] == null ? "–" : format(shown[field])}</b>}
            </span>
          ))}
        </span>
      </h2>
      <div class="plot" ref={frame} />
    </section>
  );
}
