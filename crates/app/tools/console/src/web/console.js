// Draws one overview after another. Each takes the server a second to measure.
const MINUTES_SHOWN = 2;
const history = [];
const byId = (id) => document.getElementById(id);

const whole = (number) => Math.round(number).toLocaleString("en");
const milliseconds = (number) => `${number < 100 ? number.toFixed(1) : whole(number)} ms`;
const counted = (number, thing) => `${number || "no"} ${thing}${number > 1 ? "s" : ""}`;
function size(bytes) {
  const power = [1, 2, 3, 4].filter((each) => bytes >= 1024 ** each).length;
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// Text only ever becomes text nodes: names come from outside.
function fill(made, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const share = (part) => `--share: ${Math.min(100, 100 * part || 0)}%`;
const withBar = (text, part) => html("span", {}, text, html("span", { class: "bar", style: share(part) }));
const state = ({ state }) => html("span", { class: state === "serving" ? "good" : "bad" }, state);

// `columns` maps each heading to its cell. The first `texts` of them are not numbers.
function drawTable(id, rows, texts, columns) {
  const line = (tag, cells) =>
    html("tr", {}, ...cells.map((cell, index) => html(tag, index < texts ? { class: "text" } : {}, cell)));
  const cells = (row) => Object.values(columns).map((cell) => cell(row));
  byId(id).replaceChildren(line("th", Object.keys(columns)), ...rows.map((row) => line("td", cells(row))));
}

function drawChart(id, value, label) {
  const { width, height } = byId(id).getBoundingClientRect();
  const highest = Math.max(1, ...history.map(value));
  const step = 10 ** Math.floor(Math.log10(highest));
  const top = step * [1, 2, 3, 4, 6, 8, 10].find((multiple) => step * multiple >= highest);
  const now = history.at(-1).time;
  const span = Math.max(30_000, now - history[0].time);
  const x = (time) => width - ((now - time) / span) * (width - 60);
  const y = (number) => 8 + (1 - number / top) * (height - 16);
  const points = history.map((overview) => `${x(overview.time)},${y(value(overview))}`).join(" ");
  byId(id).replaceChildren(
    ...[0, top / 2, top].flatMap((level) => [
      svg("line", { class: "grid", x1: 60, x2: width, y1: y(level), y2: y(level) }),
      svg("text", { x: 54, y: y(level) + 4, "text-anchor": "end" }, label(level)),
    ]),
    svg("polygon", { class: "area", points: `${x(history[0].time)},${y(0)} ${points} ${width},${y(0)}` }),
    svg("polyline", { class: "line", points }),
    ...history
      .filter((overview) => overview.recovered)
      .map(({ time }) => svg("line", { class: "recovery", x1: x(time), x2: x(time), y1: y(0), y2: y(top) })),
  );
}

// A row for each sender and a column for each receiver.
function drawTraffic(nodes) {
  const all = nodes.flatMap((node) => node.sent_bytes);
  const cell = (from, bytes, to) =>
    html("div", { style: share(bytes / Math.max(...all)), title: `${from.name} to ${to.name}: ${size(bytes)}/s` });
  byId("traffic-total").textContent = `${size(all.reduce((sum, bytes) => sum + bytes, 0))}/s`;
  byId("traffic").style.gridTemplateColumns = `repeat(${nodes.length}, 1fr)`;
  byId("traffic").replaceChildren(
    ...nodes.flatMap((from) => from.sent_bytes.map((bytes, index) => cell(from, bytes, nodes[index]))),
  );
}

function noteChanges(before, after) {
  const note = (text) => byId("events").prepend(html("li", {}, html("time", {}, new Date().toLocaleTimeString()), text));
  const missing = (from, to) => from.nodes.filter((node) => !to.nodes.some((it) => it.incarnation === node.incarnation));
  after.recovered = after.era > before.era;
  for (const { name } of missing(before, after)) {
    note(after.recovered ? `${name} was evicted, and its log replayed (epoch ${after.era})` : `${name} left in good order`);
  }
  for (const { name, incarnation } of missing(after, before)) note(`${name} joined as incarnation ${incarnation}`);
}

function showState(text, isGood, verdict) {
  byId("state").textContent = text;
  byId("state").className = `badge ${isGood ? "good" : "bad"}`;
  byId("verdict").textContent = verdict;
}

function draw(overview) {
  const { is_up, spare_stores, spare_nodes, limit } = overview;
  const margin = `Can still lose ${counted(spare_stores, "store")} and ${counted(spare_nodes, "node")}.`;
  showState(is_up ? "up" : "down", is_up, is_up ? `${margin} Limited by ${limit}.` : "");
  byId("cluster").textContent = `epoch ${overview.epoch}`;
  byId("problems").replaceChildren(...overview.problems.map((problem) => html("li", {}, problem)));
  byId("commits").textContent = whole(overview.commits);
  byId("p99").textContent = milliseconds(overview.commit_p99_ms);
  drawChart("commits-chart", (it) => it.commits, (level) => level.toLocaleString("en"));
  drawChart("p99-chart", (it) => it.commit_p99_ms, (level) => `${level.toLocaleString("en")} ms`);
  drawTraffic(overview.nodes);
  drawTable("nodes", overview.nodes, 3, {
    Node: (node) => node.name,
    SQL: (node) => node.sql,
    State: state,
    CPU: (node) => withBar(`${whole(100 * node.processor)}%`, node.processor),
    Clients: (node) => whole(node.connections),
    "Commits/s": (node) => whole(node.commits),
    p99: (node) => milliseconds(node.commit_p99_ms),
    Cache: (node) => withBar(size(node.cache_bytes), node.cache_bytes / node.cache_limit_bytes),
    "Pages out/s": (node) => whole(node.page_transfers),
    "Store reads/s": (node) => whole(node.store_reads),
  });
  drawTable("stores", overview.stores, 3, {
    Store: (store) => store.name + (store.leads ? " (leads)" : ""),
    Address: (store) => store.address,
    State: state,
    CPU: (store) => `${whole(100 * store.processor)}%`,
    Disk: (store) => size(store.disk_bytes),
    Free: (store) => size(store.free_bytes),
    "Written/s": (store) => size(store.written_bytes),
  });
  drawTable("hot-pages", overview.hot_pages, 2, {
    "Table or index": (page) => page.relation,
    Owner: (page) => page.owner,
    "Operations/s": (page) => withBar(whole(page.operations), page.operations / overview.hot_pages[0].operations),
    "Writes/s": (page) => whole(page.writes),
    "Moves/s": (page) => whole(page.transfers),
    "Lock wait": (page) => milliseconds(page.lock_wait_ms),
  });
}

for (;;) {
  try {
    const response = await fetch("/overview");
    if (response.status === 401) location.reload();
    if (!response.ok) throw new Error(await response.text());
    const overview = { ...(await response.json()), time: Date.now() };
    if (history.length) noteChanges(history.at(-1), overview);
    history.push(overview);
    while (history[0].time < overview.time - MINUTES_SHOWN * 60_000) history.shift();
    draw(overview);
  } catch (error) {
    showState("no answer", false, `${location.host}: ${error.message}. Any other node or store serves this page too.`);
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}
