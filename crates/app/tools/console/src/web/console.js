// Draws one overview after another, each of which takes the server a second to measure. What came
// before them, and all events, are from the history that the stores record.
const LIVE_SAMPLES = 300;
const live = [];
let history = { samples: [], events: [] };
const byId = (id) => document.getElementById(id);

const whole = (number) => Math.round(number).toLocaleString("en");
const rounded = (number) => number.toLocaleString("en", { maximumFractionDigits: 1 });
const milliseconds = (number) => `${number < 100 ? number.toFixed(1) : whole(number)} ms`;
const clock = (time) => new Date(time).toLocaleTimeString();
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
  const now = live.at(-1).time;
  const all = [...history.samples.filter(({ time }) => time < live[0].time), ...live];
  const samples = all.filter(({ time }) => time >= now - byId("span").value * 60_000);
  const span = Math.max(30_000, now - samples[0].time);
  const highest = Math.max(1, ...samples.map(value));
  const step = 10 ** Math.floor(Math.log10(highest));
  const top = step * [1, 2, 3, 4, 6, 8, 10].find((multiple) => step * multiple >= highest);
  const x = (time) => width - ((now - time) / span) * (width - 60);
  const y = (number) => 8 + (1 - number / top) * (height - 28);
  const points = samples.map((sample) => `${x(sample.time)},${y(value(sample))}`).join(" ");
  const moment = (sample, index) => {
    const left = x((samples[index - 1] ?? sample).time);
    const story = `${clock(sample.time)}: ${label(value(sample))}, limited by ${sample.limit}`;
    return svg("rect", { class: "moment", x: left, width: x(sample.time) - left, height: y(0) }, svg("title", {}, story));
  };
  byId(id).replaceChildren(
    ...[0, top / 2, top].flatMap((level) => [
      svg("line", { class: "grid", x1: 60, x2: width, y1: y(level), y2: y(level) }),
      svg("text", { x: 54, y: y(level) + 4, "text-anchor": "end" }, label(level)),
    ]),
    ...["end", "middle", "start"].map((anchor, halves) => {
      const time = now - (halves * span) / 2;
      return svg("text", { x: x(time), y: height - 4, "text-anchor": anchor }, clock(time));
    }),
    svg("polygon", { class: "area", points: `${x(samples[0].time)},${y(0)} ${points} ${width},${y(0)}` }),
    svg("polyline", { class: "line", points }),
    ...history.events
      .filter(({ is_recovery, time }) => is_recovery && time >= now - span)
      .map(({ time }) => svg("line", { class: "recovery", x1: x(time), x2: x(time), y1: y(0), y2: y(top) })),
    ...samples.map(moment),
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

function drawHistory(fetched) {
  history = fetched;
  const line = ({ time, text }) => html("li", {}, html("time", {}, clock(time)), text);
  byId("events").replaceChildren(...history.events.map(line).reverse());
}

function drawSessions({ statements, blocked }) {
  const query = (row) => html("span", { class: "query", title: row.query }, row.query);
  drawTable("statements", statements, 1, {
    Statement: query,
    Calls: (it) => whole(it.calls),
    Mean: (it) => milliseconds(it.mean_exec_time),
    Total: (it) => withBar(`${whole(it.total_exec_time / 1000)} s`, it.total_exec_time / statements[0].total_exec_time),
  });
  drawTable("blocked", blocked, 1, {
    Statement: query,
    Session: (it) => it.pid,
    "Waits for": (it) => it.blockers.join(", "),
    Since: (it) => `${whole(Math.max(0, it.seconds))} s`,
  });
}

function showState(text, mood, verdict) {
  byId("state").textContent = text;
  byId("state").className = `badge ${mood}`;
  byId("verdict").textContent = verdict;
}

function draw(overview) {
  live.push(overview);
  if (live.length > LIVE_SAMPLES) live.shift();
  const { is_up, spare_stores, spare_nodes, limit } = overview;
  const margin = `Can still lose ${counted(spare_stores, "store")} and ${counted(spare_nodes, "node")}.`;
  if (is_up) showState("up", overview.problems.length ? "warning" : "good", `${margin} Limited by ${limit}.`);
  else showState(overview.is_read_only ? "read-only" : "down", "bad", "");
  const { standby_lag, restorable_age } = overview;
  const backup = restorable_age === null ? "no backup" : `restorable to ${whole(restorable_age)} s ago`;
  const copies = standby_lag === null ? backup : `a standby, ${whole(standby_lag)} s behind`;
  byId("cluster").textContent = `${copies}, epoch ${overview.epoch}`;
  byId("problems").replaceChildren(...overview.problems.map((problem) => html("li", {}, problem)));
  byId("commits").textContent = whole(overview.commits);
  byId("p99").textContent = milliseconds(overview.commit_p99_ms);
  drawChart("commits-chart", (it) => it.commits, rounded);
  drawChart("p99-chart", (it) => it.commit_p99_ms, (level) => `${rounded(level)} ms`);
  drawTraffic(overview.nodes);
  drawTable("nodes", overview.nodes, 3, {
    Node: (node) => node.name,
    SQL: (node) => node.sql,
    State: state,
    CPU: (node) => withBar(`${whole(100 * node.processor)}%`, node.processor),
    Clients: (node) => whole(node.connections),
    "Commits/s": (node) => whole(node.commits),
    p99: (node) => milliseconds(node.commit_p99_ms),
    "Round trip": (node) => milliseconds(node.round_trip_ms),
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

async function follow(path, pause, show, complain = () => {}) {
  const sleep = (time) => new Promise((resolve) => setTimeout(resolve, time));
  for (;;) {
    try {
      const response = await fetch(path);
      if (response.status === 401) location.reload();
      if (!response.ok) throw new Error(await response.text());
      show(await response.json());
      await sleep(pause);
    } catch (error) {
      complain(error);
      await sleep(1000);
    }
  }
}

follow("/history", 3000, drawHistory);
follow("/sessions", 3000, drawSessions);
follow("/overview", 0, draw, (error) =>
  showState("no answer", "bad", `${location.host}: ${error.message}. Any other node or store serves this page too.`),
);
