import { clock, element, setText } from "./text.js";

const SPANS_MS = [60e3, 120e3, 300e3, 600e3];
/** Samples further apart than this are not joined: nothing is known of the time between. */
const GAP_MS = 8e3;

function svg(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

/** The least of 1, 2, 4, 6, 8 and 10 times a power of ten that holds the value. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

/**
 * Adds a line chart to a section, and returns the function that redraws it.
 * `series` maps fields of the history's points to their labels. The axis reaches at least `least`.
 */
export function chart(section, { series, format, formatAxis = format, least }) {
  const plot = svg("svg", { viewBox: "0 0 1000 100", preserveAspectRatio: "none" });
  plot.append(svg("path", { class: "grid", d: "M0 0H1000M0 50H1000M0 100H1000" }));
  const legend = element("div", "readings");
  const lines = Object.entries(series).map(([field, label], index) => {
    const path = svg("path", { class: `line series-${index}` });
    const reading = element("b", "");
    plot.append(path);
    legend.append(element("p", `series-${index}`, reading, element("span", "", label)));
    return { field, path, reading };
  });
  const [top, half, start, end] = [0, 1, 2, 3].map(() => element("span", ""));
  const note = element("p", "note");
  section.append(
    legend,
    element("div", "plot", element("div", "y", top, half, element("span", "", "0")), plot),
    element("div", "x", start, end),
    note,
  );

  return (history, now, noteText) => {
    const nowMs = now.atMs;
    const ageMs = nowMs - (history[0]?.atMs ?? nowMs);
    const spanMs = SPANS_MS.find((span) => span >= ageMs) ?? SPANS_MS.at(-1);
    const values = lines.flatMap(({ field }) => history.map((point) => point[field]));
    const max = roundUp(Math.max(least, ...values));
    for (const { field, path, reading } of lines) {
      const steps = history.map((point, index) => {
        if (point[field] === null) return "";
        const joined = index > 0 && history[index - 1][field] !== null && point.atMs - history[index - 1].atMs < GAP_MS;
        const x = 1000 * (1 - (nowMs - point.atMs) / spanMs);
        const y = 100 * (1 - point[field] / max);
        return `${joined ? "L" : "M"}${x.toFixed(1)} ${y.toFixed(1)}`;
      });
      path.setAttribute("d", steps.join(""));
      setText(reading, now[field] === null ? "unknown" : format(now[field]));
    }
    setText(top, formatAxis(max));
    setText(half, formatAxis(max / 2));
    setText(start, clock(nowMs - spanMs));
    setText(end, clock(nowMs));
    setText(note, noteText);
  };
}
