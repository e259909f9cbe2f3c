import { byId, bytes, duration, element, number, setText } from "./text.js";

const COLUMNS = {
  Readout: (readout) => readout.name,
  State: (readout) => readout.state.toLowerCase(),
  Run: (readout) => String(readout.run),
  Subdetector: ({ subdetectors: [first = "-", ...more] }) => `${first}${more.length ? ` and ${more.length} more` : ""}`,
  "Fragments/s": (readout) => number(readout.fragmentsPerSecond),
  Rate: (readout) => `${bytes(readout.bytesPerSecond)}/s`,
  "Last event": (readout) => readout.lastEvent,
  Heard: (readout) => `${duration(readout.silentMs)} ago`,
  Lag: (readout) => duration(readout.lagMs),
  Refused: (readout) => number(readout.refused),
};
/** The worst first. */
const STATES = ["SILENT", "LATE", "REFUSED", "QUIET", "OK", "REPLACED"];

const newRow = (tag) => element("tr", "", ...Object.keys(COLUMNS).map((heading) => element(tag, "", heading)));
byId("readout-headings").append(newRow("th"));

/** Keeps its rows, so that the table can be scrolled and a name copied. */
export function showReadouts(runs) {
  const readouts = runs
    .flatMap(({ run, readouts }) => readouts.map((readout) => ({ run, ...readout })))
    .sort((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state));
  byId("readouts").hidden = readouts.length === 0;
  const tally = STATES.map((state) => [readouts.filter((each) => each.state === state).length, state.toLowerCase()]);
  const counts = tally.filter(([count]) => count > 0).map((pair) => pair.join(" "));
  setText(byId("readout-tally"), counts.length ? `Readouts: ${counts.join(" · ")}` : "");
  const body = byId("readout-rows");
  while (body.rows.length > readouts.length) body.deleteRow(-1);
  readouts.forEach((readout, index) => {
    const row = body.rows[index] ?? body.appendChild(newRow("td"));
    row.dataset.readout = readout.state;
    Object.values(COLUMNS).forEach((text, column) => setText(row.cells[column], text(readout)));
  });
}
