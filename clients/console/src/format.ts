const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const SHORT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const whole = (value: number | bigint): string => WHOLE.format(value);
export const short = (value: number): string => SHORT.format(value);
export const count = (value: number, one: string, many = one + "s"): string =>
  `${whole(value)} ${value === 1 ? one : many}`;

function inLargestUnit(value: number, units: [string, number][]): string {
  const [name, size] = units.findLast(([, size]) => value >= size) ?? units[0]!;
  return `${Number((value / size).toFixed(1)).toLocaleString("en")} ${name}`;
}

export function bytes(value: number): string {
  return inLargestUnit(
    value,
    ["B", "KiB", "MiB", "GiB", "TiB"].map((name, i) => [name, 1024 ** i]),
  );
}

export function duration(millis: number): string {
  return inLargestUnit(millis, Object.entries({ ms: 1, s: 1e3, min: 6e4, h: 36e5, d: 864e5 }));
}

/** Always UTC, so that members in different places speak of the same time. */
export function moment(millis: number | string): string {
  const date = new Date(Number(millis));
  return isNaN(date.getTime()) ? `${millis} ms after 1970` : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** None is red or white, which the map keeps for trouble and for change. */
const COLOURS = ["#4c9aff", "#2fc6a4", "#e9b949", "#a98bfa", "#f083c2", "#93cf55", "#f4915a"];

export function colourOf(member: number): string {
  return COLOURS[member] ?? `hsl(${30 + ((member * 113) % 290)} 55% ${member % 2 ? 45 : 72}%)`;
}
