import { byId, bytes, duration, element, percent, setText } from "./text.js";

/** The worst first. Each has a mark as well as a colour. */
const MARKS = {
  DOWN: "✕",
  REPLACED: "E",
  UNTRUSTED: "U",
  INCOMPATIBLE: "I",
  CUT_OFF: "C",
  OUT: "O",
  FULL: "F",
  SLOW: "S",
  UNFIT: "!",
  REPAIRING: "R",
  DRAINING: "D",
  OK: "",
};
const MOST_CARDS = 15;
const MOST_TROUBLES = 8;

const natural = new Intl.Collator("en", { numeric: true }).compare;
const tiles = new Map();
let layout = "";
let shown = [];
let pointedAt = "";

const words = (name) => name.toLowerCase().replaceAll("_", " ");

function figures(node) {
  if (node.condition === "DOWN") return "down";
  if (node.condition === "REPLACED") return "replaced by an empty disk";
  if (node.condition === "UNTRUSTED") return "on damaged or older data";
  if (node.condition === "INCOMPATIBLE") return `refuses links: ${node.denial}`;
  if (node.condition === "CUT_OFF") return "not heard by the controller";
  if (node.condition === "OUT") return "out for maintenance";
  return [
    node.condition.toLowerCase(),
    ...(node.verdict === "FIT" ? [] : [`${words(node.verdict)}: ${words(node.reason)}`]),
    `${percent(node.fillPermille)} full`,
    `${bytes(node.bytesPerSecond)}/s`,
    node.condition === "SLOW" && node.slowestReadMs > node.slowestSyncMs
      ? `read ${duration(node.slowestReadMs)}`
      : `fsync ${duration(node.slowestSyncMs)}`,
  ].join(" · ");
}

const hasZone = (node) => node.zone !== "" && node.zone !== node.address;

const describe = (node) =>
  `${node.address}${hasZone(node) ? ` in ${node.zone}` : ""}: ${figures(node)}`;

function showDetail() {
  const node = shown.find(({ id }) => id === pointedAt);
  const text = node
    ? `${describe(node)} · owns ${node.ownedGroups} of its ${node.replicas} groups · id ${node.id}`
    : "Each node is shaded by its fill. Point at one for its figures.";
  setText(byId("node-detail"), text);
}

function tile(node, asCard) {
  const status = element("span", "");
  const made = element("div", "node", status);
  if (asCard) {
    made.prepend(element("b", "", node.address), element("i", "", hasZone(node) ? node.zone : ""));
  }
  made.tabIndex = 0;
  made.onpointerenter = made.onfocus = () => {
    pointedAt = node.id;
    showDetail();
  };
  tiles.set(node.id, { made, status });
  return made;
}

function groupBy(nodes, field) {
  const groups = new Map();
  for (const node of nodes) groups.set(node[field], [...(groups.get(node[field]) ?? []), node]);
  return groups;
}

/** Cards for a few nodes, and squares for many. They are in blocks if servers or zones hold several each. */
function layOut(nodes, asCards) {
  tiles.clear();
  const servers = groupBy(nodes, "server");
  const byServer = servers.size * 2 <= groupBy(nodes, "address").size;
  const groups = byServer ? servers : groupBy(nodes, "zone");
  const block = (members) => element("div", "tiles", ...members.map((n) => tile(n, asCards)));
  const blocks =
    byServer || (!asCards && groups.size > 1 && groups.size * 4 <= nodes.length)
      ? [...groups].map(([name, members]) =>
          element("div", "block", element("h3", "", name), block(members)),
        )
      : [block(nodes)];
  byId("node-map").style.setProperty("--columns", nodes.length / groups.size > 40 ? 30 : 10);
  byId("node-map").className = asCards ? "cards" : "squares";
  byId("node-map").replaceChildren(...blocks);
}

export function showNodes(nodes) {
  shown = [...nodes].sort((a, b) => natural(a.zone, b.zone) || natural(a.address, b.address));
  const asCards = nodes.length <= MOST_CARDS;
  const wanted = JSON.stringify(shown.map(({ id, zone, address }) => [id, zone, address]));
  if (wanted !== layout) layOut(shown, asCards);
  layout = wanted;

  for (const node of shown) {
    const { made, status } = tiles.get(node.id);
    made.dataset.condition = node.condition;
    made.style.setProperty("--fill", percent(node.fillPermille));
    made.setAttribute("aria-label", describe(node));
    setText(status, asCards ? figures(node) : MARKS[node.condition]);
  }

  const groups = Object.keys(MARKS)
    .map((condition) => [condition, shown.filter((node) => node.condition === condition)])
    .filter(([, members]) => members.length > 0);
  byId("node-legend").replaceChildren(
    ...groups.map(([condition, members]) => {
      const key = element("span", "key", MARKS[condition]);
      key.dataset.condition = condition;
      return element("span", "", key, `${members.length} ${condition.toLowerCase()}`);
    }),
  );
  const troubled = groups.flatMap(([condition, members]) =>
    asCards || ["OUT", "REPAIRING", "DRAINING", "OK"].includes(condition) ? [] : members,
  );
  byId("node-trouble").replaceChildren(
    ...troubled.slice(0, MOST_TROUBLES).map((node) => element("li", "", describe(node))),
  );
  showDetail();
}
