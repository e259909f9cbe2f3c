import { chart } from "./chart.js";
import { showConditions } from "./conditions.js";
import { showFindings } from "./findings.js";
import { showNodes } from "./nodes.js";
import { showReadouts } from "./readouts.js";
import { byId, bytes, clock, compact, duration, element, number, percent, setText } from "./text.js";

const REFRESH_MS = 500;
const TIMEOUT_MS = 4000;
/** A cluster that hangs fails no question until its timeout, which is too long to stay green. */
const STALE_MS = 4000;
/** Of a run with more subdetectors, only those in trouble are drawn. */
const MOST_SUBDETECTORS = 128;

const UNCOUNTED = "Counts are unknown while groups have no owner";
const isCounted = (point) => point.ready !== null;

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
  series: { fillPermille: "fullest node", deadPermille: "dead time" },
  format: percent,
  least: 1000,
});

function showCharts({ history, known: { now, facts }, summary: { state } }) {
  const { perSecond, waits, ledger, fill, busy } = facts;
  const refused = perSecond.refusedFragments;
  const inflow = `${bytes(perSecond.bytes)}/s in ${number(perSecond.fragments)} fragments/s`;
  drawRates(history, now, refused > 0 ? `${number(refused)} fragments/s refused · ${inflow}` : inflow);
  drawWaits(history, now, `The oldest claimable event has waited ${duration(waits.oldestReadyMs)}`);
  drawBacklog(history, now, isCounted(now) ? `${number(ledger.claimed)} more are with workers` : UNCOUNTED);
  // While all is well, growth is only the rise and fall of events in passing.
  const [what, seconds] =
    busy.cause === "FULL" ? ["full", fill.secondsUntilFull] : ["the trigger stops", fill.secondsUntilBusy];
  const outlook = seconds > 0 && state !== "FLOWING" ? `, ${what} in about ${duration(seconds * 1000)}` : "";
  const signal = busy.cause === "NONE" ? "" : `Busy (${busy.cause.toLowerCase()}) · `;
  const uneven = fill.unevenZones ? ` · Uneven zones cost ${Math.round(fill.unevenZones.lostPermille / 10)}%` : "";
  drawFill(history, now, `${signal}${bytes(fill.storedBytes)} of payload, plus index${outlook}${uneven}`);
}

function subdetectorsOf(run) {
  const lacking = new Map(run.lacking.map((lack) => [lack.subdetector, lack.events]));
  const awaited = new Set(run.stuck.lacking.map((lack) => lack.subdetector));
  const cell = (subdetector) => {
    const made = element("span", "subdetector", String(subdetector));
    if (run.leftOut.includes(subdetector)) {
      made.classList.add("left-out");
      made.title = "Left out by an operator";
    } else if (lacking.has(subdetector)) {
      made.classList.add("lacking");
      made.title = `Missing from ${number(lacking.get(subdetector))} recent events`;
    } else if (awaited.has(subdetector)) {
      made.classList.add("awaited");
      made.title = "Stuck events wait for it";
    }
    if (run.names.length) {
      made.title = [run.names[subdetector], made.title].filter(Boolean).join(": ");
    }
    return made;
  };
  const drawn =
    run.subdetectors <= MOST_SUBDETECTORS
      ? [...Array(run.subdetectors).keys()]
      : [...new Set([...lacking.keys(), ...awaited, ...run.leftOut])].slice(0, MOST_SUBDETECTORS);
  return element("div", "subdetectors", ...drawn.map(cell));
}

function runOf(run, counted) {
  // Groups that have drained a closed run no longer report it, so its totals would be too low.
  const fields =
    run.state === "OPEN"
      ? ["begun", "deleted", "archived", "incomplete", "quarantined"]
      : ["ready", "claimed", "kept", "quarantined"];
  // That figure is of the events still held, where its neighbours are totals.
  const label = (field) => (field === "quarantined" ? "held in quarantine" : field);
  const counts = counted ? fields.map((field) => `${number(run.ledger[field])} ${label(field)}`).join(" · ") : UNCOUNTED;
  const title = element("b", "", `Run ${run.run}, ${run.state.toLowerCase()}`);
  const tally = `${run.subdetectors} subdetector${run.subdetectors === 1 ? "" : "s"}: ${run.lacking.length} missing, ${run.leftOut.length} left out · ${number(run.stuck.events)} events stuck`;
  const terms = [
    ...(counted ? run.ledger.stages : []).map((stage) => `${stage.name}: ${number(stage.ready)} ready, ${number(stage.claimed)} claimed`),
    ...(counted ? run.ledger.types : []).map((type) => `type ${type.name}: ${number(type.filling)} filling, ${number(type.ready)} ready`),
    run.holds.stages.length && `held at ${run.holds.stages.join(", ")}`,
    run.holds.claimAfterMs && `claimed after ${number(run.holds.claimAfterMs / 1000)} s`,
    ...run.holds.keptSpans.map((span) => `keeps ${span}`),
    ...run.endings,
    ...Object.entries(run.labels).map(([key, value]) => `${key}=${value}`),
    run.share && `${Math.floor(run.share.fillPermille / 10)}% of its ${run.share.percent}% share used`,
    run.headStartMs && `head start of ${number(run.headStartMs / 1000)} s`,
    ...run.partialStreams.map((stream) => `stream ${stream.name} needs ${stream.subdetectors}`),
    run.blocks && `blocks of ${run.blocks.size}: ${run.state === "OPEN" ? run.blocks.firstOpen : "all"} closed`,
  ].filter(Boolean);
  return element(
    "div",
    "run",
    element("p", "", title, element("span", "note", counts)),
    subdetectorsOf(run),
    element("p", "note", [tally, ...terms].join(" · ")),
  );
}

function showCopies({ groups, perSecond, lateCopies, controller }) {
  const lost = groups.withoutMajority.length + groups.waiting.length;
  const short = groups.shortOfCopies + groups.withoutOwner.length;
  const whole = groups.count - lost - short;
  setText(byId("copies"), `${number(whole)} of ${number(groups.count)} groups have all their replicas`);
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
    groups.withoutMajority.length > 0 && `${number(groups.withoutMajority.length)} without a majority`,
    groups.waiting.length > 0 && `${number(groups.waiting.length)} waiting after a restart`,
    short > 0 && `${number(short)} short of a copy`,
    groups.moving > 0 && `${number(groups.moving)} moving`,
    pending > 0 && `${bytes(pending)} to copy, at ${bytes(perSecond.repairedBytes)}/s`,
  ];
  setText(byId("repair"), notes.filter(Boolean).join(" · ") || "Nothing to repair");
  const late = `${bytes(lateCopies.bytes)} awaits its last copy, the oldest for ${duration(lateCopies.oldestMs)}`;
  setText(byId("late-copies"), lateCopies.bytes > 0 ? late : "Nothing awaits its last copy");
  setText(byId("controller"), controller ? `Controller on ${controller}` : "The controller is down");
}

function showStages(stages) {
  const row = ({ name, runs, state, waiting, inPerSecond, outPerSecond, secondsUntilEmpty }) => {
    const parts = [
      state.toLowerCase(),
      `${number(waiting)} waiting`,
      inPerSecond !== null && `${number(inPerSecond)} in/s, ${number(outPerSecond)} out/s`,
      secondsUntilEmpty > 0 && `gone in about ${duration(secondsUntilEmpty * 1000)}`,
    ];
    const title = element("b", "", `Stage ${name} of run${runs.length > 1 ? "s" : ""} ${runs.join(", ")}: `);
    return element("li", "", title, parts.filter(Boolean).join(" · "));
  };
  // The charts have the rates of a single stage.
  byId("stages").replaceChildren(...(stages.length > 1 ? stages.map(row) : []));
}

/** What must be on the first screen, however long the list of findings is. */
function showVitals({ nodes, fill, heldInReadoutsBytes, perSecond }) {
  const parts = [
    `${number(nodes.filter((node) => node.verdict !== "DOWN").length)} of ${number(nodes.length)} nodes up`,
    `fullest node ${percent(fill.permille)}`,
    heldInReadoutsBytes !== null && `${bytes(heldInReadoutsBytes)} in the readouts, not yet saved`,
    perSecond.shedFragments > 0 && `${number(perSecond.shedFragments)} fragments/s shed`,
  ];
  setText(byId("vitals"), parts.filter(Boolean).join(" · "));
}

/** No node knows whether a refused put is lost or will be sent again. */
const lossOf = ({ runs, recent }) =>
  recent.timedOut > 0 || runs.some((run) => run.lacking.length > 0) ? "losing data" : "held up";

function showVerdict({ state, headline, losing, ranked, facts }) {
  const word = losing && state === "DEGRADED" ? lossOf(facts) : state.toLowerCase();
  document.body.dataset.state = state;
  document.body.classList.toggle("losing", losing);
  document.title = `evbuf: ${word}`;
  setText(byId("state"), word);
  setText(byId("headline"), headline);
  showFindings(ranked);
}

let newest = { atMs: 0, seenMs: 0 };

function showUnknown(headline) {
  showVerdict({ state: "UNKNOWN", headline, losing: false, ranked: [] });
}

function show(view) {
  if (view.atMs !== newest.atMs) newest = { atMs: view.atMs, seenMs: performance.now() };
  const stale = performance.now() - newest.seenMs > STALE_MS;
  if (stale && view.summary.state !== "UNKNOWN") showUnknown("The cluster has stopped answering.");
  else showVerdict(view.summary);
  setText(byId("notice"), view.notice);
  showConditions(view.conditions);
  // While nothing is known the last figures stay, greyed out: they are the best clue to why.
  if (!view.known) return;
  const { now, facts } = view.known;
  setText(byId("clock"), clock(now.atMs));
  showCharts(view);
  const runs = facts.runs.length
    ? facts.runs.map((run) => runOf(run, isCounted(now)))
    : [element("p", "note", "No run is open")];
  byId("runs").replaceChildren(...runs);
  showStages(isCounted(now) ? facts.stages : []);
  showVitals(facts);
  showReadouts(facts.runs);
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
    showUnknown(`This page has no news from its server (${error.message}).`);
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
