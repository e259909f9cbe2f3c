import { byId, clock, element, number } from "./text.js";

let shown = "";

function row({ startMs, endMs, cause, refusedFragments }) {
  return element(
    "tr",
    endMs ? "" : "lasting",
    element("td", "start", clock(startMs)),
    element("td", "end", endMs ? clock(endMs) : "goes on"),
    element("td", "cause", cause),
    element("td", "refused", number(refusedFragments)),
  );
}

/** Leaves an unchanged list alone, so that it can be scrolled and copied. */
export function showConditions(conditions) {
  const wanted = JSON.stringify([conditions, new Date().toDateString()]);
  if (wanted !== shown) byId("conditions").replaceChildren(...conditions.map(row));
  shown = wanted;
  byId("no-conditions").hidden = conditions.length > 0;
}
