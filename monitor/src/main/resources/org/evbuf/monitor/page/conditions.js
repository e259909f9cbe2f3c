import { byId, clock, duration, element, number } from "./text.js";

let shown = "";

function row({ startMs, startKnown, endMs, causes, refusedFragments, deadMs, unreachable }) {
  const start = `${startKnown ? "" : "before "}${clock(startMs)}`;
  const costs = [
    deadMs > 0 && `${unreachable ? "at least " : ""}${duration(deadMs)} dead time`,
    refusedFragments > 0 && `${number(refusedFragments)} refusals, counting each resend`,
  ];
  return element(
    "li",
    endMs ? "" : "lasting",
    element("span", "span", endMs ? `${start} to ${clock(endMs)}` : `${start}, goes on`),
    element("b", "costs", costs.filter(Boolean).join(" · ")),
    element("p", "cause", causes.join("\n")),
  );
}

/** Leaves an unchanged list alone, so that it can be scrolled and copied. */
export function showConditions(conditions) {
  const wanted = JSON.stringify([conditions, new Date().toDateString()]);
  if (wanted !== shown) byId("conditions").replaceChildren(...conditions.map(row));
  shown = wanted;
  byId("no-conditions").hidden = conditions.length > 0;
}
