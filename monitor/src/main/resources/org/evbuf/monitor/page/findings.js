import { byId, element, setText } from "./text.js";

const PARTS = { severity: "b", text: "span", advice: "span", command: "code" };

/** Keeps its rows, so that a command can be copied while the figures beside it change. */
export function showFindings(ranked) {
  const list = byId("findings");
  while (list.children.length > ranked.length) list.lastChild.remove();
  const advised = new Set();
  ranked.forEach((finding, index) => {
    const parts = Object.entries(PARTS);
    const row = list.children[index] ?? list.appendChild(element("li", "", ...parts.map(([name, tag]) => element(tag, name))));
    // Advice that several findings share is given with the first.
    const shown = advised.has(finding.advice + finding.command) ? { ...finding, advice: "", command: "" } : finding;
    advised.add(finding.advice + finding.command);
    row.dataset.severity = finding.severity;
    parts.forEach(([name], column) => setText(row.children[column], shown[name]));
  });
}
