import { chart } from "./chart.js";
import { showNodes } from "./nodes.js";
import { byId, bytes, compact, duration, element, number, percent, setText } from "./text.js";

const REFRESH_MS = 500;
const TIMEOUT_MS = 4000;
/** Of a run with more subdetectors, only those in trouble are drawn. */
const MOST_SUBDETECTORS = 128;

const drawRates = chart(byId("rates"), {
  series: { events: "arriving", filtered: "filtered", archived: "archived" },
  format: number,
  formatAxis: compact,
  least: 10,
});
const drawWaits = chart(byId("waits"), {
  series: { putMs: "put", syncMs: "fsync" },
  format: duration,
  least: 10,
});
const drawBacklog = chart(byId("backlog"), {
  series: { filling: "filling", ready: "ready", kept: "kept" },
  format: number,
  formatAxis: compact,
  least: 10,
});
const drawFill = chart(byId("fill"), {
  series: { fillPermille: "fullest node" },
  format: percent,
  least: 1000,
});

function showCharts({ atMs, history, summary: { state, facts } }) {
  const { perSecond, waits, ledger, fill } = facts;
  const refused = perSecond.refusedFragments;
  const inflow = `${bytes(perSecond.bytes)}/s in ${number(perSecond.fragments)} fragments`;
  drawRates(history, atMs, refused > 0 ? `${inflow}, ${number(refused)} refused` : inflow);
  drawWaits(history, atMs, `The oldest ready event has waited ${duration(waits.oldestReadyMs)}`);
  drawBacklog(history, atMs, `${number(ledger.claimed)} more are with workers`);
  // While all is well, growth is only the rise and fall of events in passing.
  const soon = fill.secondsUntilFull > 0 && state !== "FLOWING";
  const outlook = soon ? `, full in about ${duration(fill.secondsUntilFull * 1000)}` : "";
  drawFill(history, atMs, `${bytes(fill.storedBytes)} of ${bytes(fill.capacityBytes)}${outlook}`);
}

function subdetectorsOf(run) {
  const lacking = new Map(run.lacking.map((lack) => [lack.subdetector, lack.events]));
  const cell = (subdetector) => {
    const made = element("span", "subdetector", String(subdetector));
    if (run.leftOut.includes(subdetector)) {
      made.classList.add("left-out");
      made.title = "Left out by an operator";
    } else if (lacking.has(subdetector)) {
      made.classList.add("lacking");
      made.title = `Missing from ${number(lacking.get(subdetector))} recent events`;
    }
    return made;
  };
  const drawn =
    run.subdetectors <= MOST_SUBDETECTORS
      ? [...Array(run.subdetectors).keys()]
      : [...new Set([...lacking.keys(), ...run.leftOut])].slice(0, MOST_SUBDETECTORS);
  return element("div", "subdetectors", ...drawn.map(cell));
}

function runOf(run) {
  // Groups that have drained a closed run no longer report it, so its totals would be too low.
  const fields =
    run.state === "OPEN"
      ? ["begun", "deleted", "archived", "incomplete", "quarantined"]
      : ["ready", "claimed", "kept", "quarantined"];
  const counts = fields.map((field) => `${number(run.ledger[field])} ${field}`).join(" · ");
  const title = element("b", "", `Run ${run.run}, ${run.state.toLowerCase()}`);
  const tally = `${run.subdetectors} subdetectors: ${run.lacking.length} missing from recent events, ${run.leftOut.length} left out`;
  return element(
    "div",
    "run",
    element("p", "", title, element("span", "note", counts)),
    subdetectorsOf(run),
    element("p", "note", tally),
  );
}

function showCopies({ groups, perSecond, controller }) {
  const lost = groups.withoutMajority.length;
  const short = groups.shortOfCopies + groups.withoutOwner.length;
  const whole = groups.count - lost - short;
  setText(byId("copies"), `${number(whole)} of ${number(groups.count)} groups have all their copies`);
  const parts = Object.entries({ whole, short, lost }).filter(([, count]) => count > 0);
  byId("copies-bar").replaceChildren(
    ...parts.map(([name, count]) => {
      const part = element("span", name);
      part.style.flexGrow = count;
      return part;
    }),
  );
  const pending = groups.repairPendingBytes;
  const notes = [
    lost > 0 && `${number(lost)} without a majority`,
    short > 0 && `${number(short)} short of a copy`,
    groups.moving > 0 && `${number(groups.moving)} moving`,
    pending > 0 && `${bytes(pending)} to copy, at ${bytes(perSecond.repairedBytes)}/s`,
  ];
  setText(byId("repair"), notes.filter(Boolean).join(" · ") || "Nothing to repair");
  setText(byId("controller"), controller ? `Controller on ${controller}` : "The controller is down");
}

function showVerdict({ state, sentence, findings }) {
  document.body.dataset.state = state;
  document.title = `evbuf: ${state.toLowerCase()}`;
  setText(byId("state"), state.toLowerCase());
  setText(byId("sentence"), sentence);
  const others = findings.filter((finding) => !sentence.includes(finding));
  byId("findings").replaceChildren(...others.map((text) => element("li", "", `Also, ${text}.`)));
}

function show(view) {
  const { state, facts } = view.summary;
  showVerdict(view.summary);
  setText(byId("notice"), view.notice);
  // The last figures stay, greyed out: they are the best clue to what happened.
  if (state === "UNKNOWN") return;
  showCharts(view);
  const runs = facts.runs.length ? facts.runs.map(runOf) : [element("p", "note", "No run is open")];
  byId("runs").replaceChildren(...runs);
  showCopies(facts);
  showNodes(facts.nodes);
}

async function refresh() {
  try {
    // From the origin, as fetch refuses an address with a password in it.
    const address = location.origin + location.pathname.replace(/[^/]*$/, "view.json");
    const response = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!response.ok) throw new Error((await response.text()).trim());
    show(await response.json());
  } catch (error) {
    const sentence = `This page has no news from its server (${error.message}).`;
    showVerdict({ state: "UNKNOWN", sentence, findings: [] });
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
