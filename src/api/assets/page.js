"use strict";

// Whatever comes from the server is set as text, never as markup.

const POLL_MS = 1000;
// Longer than the 10 s between keep-alive comments, so that only a dead or frozen node reaches it.
const SILENCE_MS = 15000;
const TRIES_IN_A_ROW = 20;
const HISTORY_POINTS = 60;
const WARNINGS_SHOWN = 4;
// At the API's default temperature of 1, a small trained model often talks nonsense.
const ANSWER_SETTINGS = { max_tokens: 200, temperature: 0.6, top_p: 0.9 };

const byId = (id) => document.getElementById(id);
const count = (value) => Math.round(value).toLocaleString("en");
const milliseconds = (micros) => (micros ? `${(micros / 1000).toFixed(2)} ms` : "–");

function element(tag, content, className = "") {
  const made = document.createElement(tag);
  made.append(...[content].flat());
  made.className = className;
  return made;
}

const failure = (error) => Object.assign(new Error(error.message), { resumable: error.resumable });
const isUnanswered = (error) => error instanceof TypeError || error instanceof DOMException;

async function request(path, options = {}) {
  const key = sessionStorage.getItem("key");
  const headers = { "Content-Type": "application/json", ...(key && { Authorization: `Bearer ${key}` }) };
  const response = await fetch(path, { signal: AbortSignal.timeout(SILENCE_MS), ...options, headers });
  byId("sign-in").hidden = response.status !== 401;
  if (response.status === 401) throw new Error("an API key is needed");
  if (!response.ok) throw failure((await response.json()).error);
  return response;
}

function showHealth(text, className) {
  byId("health").textContent = text;
  byId("health").className = `badge ${className}`;
}

const histories = { rate: [], gap: [], streams: [] };

function showTrend(name, value, text) {
  const history = (histories[name] = [...histories[name], value].slice(-HISTORY_POINTS));
  const top = Math.max(...history) || 1;
  const line = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
  const x = (index) => (100 * index) / Math.max(history.length - 1, 10);
  line.setAttribute("points", history.map((point, index) => `${x(index)},${20 - (18 * point) / top}`).join(" "));
  byId(`${name}-line`).replaceChildren(line);
  byId(name).textContent = text;
}

function gapBuckets(metrics) {
  const lines = metrics.matchAll(/^vllm:inter_token_latency_seconds_bucket\{.*le="([^"]+)"\} (\S+)$/gm);
  const ofAllModels = new Map();
  for (const [, bound, total] of lines) ofAllModels.set(bound, (ofAllModels.get(bound) ?? 0) + Number(total));
  return [...ofAllModels].map(([bound, total]) => ({ bound: Number(bound), total }));
}

// In seconds, interpolated within its bucket as Prometheus does; 0 if no token came.
function p99Between(before, after) {
  const counts = after.map((bucket, index) => bucket.total - before[index].total);
  const rank = 0.99 * counts.at(-1);
  if (!(rank > 0)) return 0;
  const index = counts.findIndex((total) => total >= rank);
  const low = after[index - 1]?.bound ?? 0;
  const below = counts[index - 1] ?? 0;
  if (index === after.length - 1) return low;
  return low + ((after[index].bound - low) * (rank - below)) / (counts[index] - below);
}

let earlier = null;

function showPace(status, metrics) {
  const now = { time: performance.now(), coordinator: status.coordinator, tokens: status.counters.tokens, buckets: gapBuckets(metrics) };
  // Behind a proxy the next poll may reach another coordinator, whose counters are its own.
  if (earlier?.coordinator === now.coordinator && now.tokens >= earlier.tokens) {
    const rate = (1000 * (now.tokens - earlier.tokens)) / (now.time - earlier.time);
    const gap = p99Between(earlier.buckets, now.buckets);
    showTrend("rate", rate, count(rate));
    showTrend("gap", gap, gap ? `${(1000 * gap).toFixed(1)} ms` : "–");
  }
  earlier = now;
  const waiting = status.waiting_streams ? ` + ${count(status.waiting_streams)} waiting` : "";
  showTrend("streams", status.running_streams, count(status.running_streams) + waiting);
}

function layerMap(node, status) {
  const cells = Array.from({ length: status.layout.layers }, () => element("i", []));
  const paint = (ids, className, note) => {
    for (const part of status.parts.filter(({ id }) => ids.includes(id))) {
      for (let layer = part.layers[0]; layer <= part.layers[1]; layer++) {
        cells[layer].className = className;
        cells[layer].title = `layer ${layer}${part.experts ? `, experts ${part.experts.join("–")}` : ""}: ${note}`;
      }
    }
  };
  paint(status.coverage.missing, "missing", "no live holder");
  paint(node.parts ?? [], "held", `held by ${node.name}`);
  paint(node.loading ?? [], "moving", "loading");
  paint(node.leaving ?? [], "moving", "leaving");
  return element("div", cells);
}

function nodeRow(node, status) {
  const up = node.state === "up";
  const broken = node.state === "down" || node.state === "failed";
  const state = element("td", `● ${up && node.slow ? "slow" : node.state}`, broken ? "bad" : up && !node.slow ? "good" : "warn");
  state.title = node.detail ?? "";
  const figure = (text) => element("td", broken ? "–" : text, "number");
  return element("tr", [
    element("td", [node.name, element("span", ` ${node.spare ? "spare" : node.role}`, "muted")]),
    state,
    figure(milliseconds(node.round_trip_us)),
    figure(milliseconds(node.step_us)),
    figure(node.role === "worker" ? `${count(100 * (node.load ?? 0))}%` : "–"),
    figure(count(node.streams ?? 0)),
    element("td", node.safe_to_stop ? "yes" : "no", node.safe_to_stop ? "muted" : "warn"),
    element("td", layerMap(node, status), "map"),
  ]);
}

function groupRow(name, group) {
  const whole = group.state === "serving" && group.nodes_up === group.nodes;
  const working = group.state === "serving" || group.state === "full";
  const figures = [`${count(group.nodes_up)} of ${count(group.nodes)}`, group.min_copies, count(group.streams), count(group.tokens_per_second)];
  return element("tr", [
    element("td", name),
    element("td", `● ${group.state}`, whole ? "good" : working ? "warn" : "bad"),
    ...figures.map((figure) => element("td", String(figure), "number")),
  ]);
}

function showGroups({ groups, group: home, spares }) {
  byId("cluster").hidden = groups.length < 2;
  const sum = (field) => groups.reduce((total, group) => total + group[field], 0);
  const serving = groups.filter(({ state }) => state === "serving").length;
  const all = {
    ...Object.fromEntries(["nodes", "nodes_up", "streams", "tokens_per_second"].map((field) => [field, sum(field)])),
    state: serving === groups.length ? "serving" : `${serving} of ${groups.length} have room`,
    min_copies: Math.min(...groups.map((group) => group.min_copies)),
  };
  const link = ({ group, coordinators: [url] }) =>
    group === home || !url ? `Group ${group}` : Object.assign(element("a", `Group ${group}`), { href: url });
  byId("groups").replaceChildren(groupRow("Whole cluster", all), ...groups.map((group) => groupRow(link(group), group)));
  byId("home").textContent =
    `${count(sum("workers"))} workers and ${spares} spares in all. The rest of this page is about group ${home}.`;
}

function showCluster(status) {
  const { health, layout } = status;
  showHealth(health.serving ? "serving" : `not serving: ${health.reason}`, health.serving ? "good" : "bad");
  byId("summary").textContent =
    `${status.model} · ${layout.layers} layers of ${layout.experts} experts · ${layout.kind} layout · seen from ${status.coordinator}`;
  byId("trips").textContent = Number(status.round_trips_per_token.toFixed(1));
  byId("copies").textContent = `Copies of the rarest part: ${status.coverage.min_copies}`;
  byId("layers").textContent = `Layers held, 0 to ${layout.layers - 1}`;
  byId("nodes").replaceChildren(...status.nodes.map((node) => nodeRow(node, status)));

  const warnings = [...status.at_risk, ...status.slow.map(({ node, reason }) => `${node} is slow: ${reason}`)];
  if (warnings.length > WARNINGS_SHOWN) {
    warnings.push(`and ${warnings.splice(WARNINGS_SHOWN - 1).length} more: see moehub status`);
  }
  byId("warnings").replaceChildren(...warnings.map((warning) => element("li", warning)));
  byId("warnings").hidden = warnings.length === 0;

  showGroups(status);
}

async function refresh() {
  try {
    const status = await (await request("status")).json();
    showCluster(status);
    showPace(status, await (await request("metrics")).text());
  } catch (error) {
    showHealth(isUnanswered(error) ? "no answer from this coordinator" : error.message, "bad");
  }
  setTimeout(refresh, POLL_MS);
}

async function* eventsOf(response, onBytes) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let unread = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    onBytes();
    const lines = (unread + piece.value).split("\n");
    unread = lines.pop();
    for (const line of lines) {
      if (line === "data: [DONE]") return;
      if (line.startsWith("data: {")) yield JSON.parse(line.slice(6));
    }
  }
  throw new TypeError("the connection broke");
}

// Yields each event once, and resumes the stream if its connection breaks or falls silent.
async function* answerTo(body, stop) {
  let id = null;
  let tokens = 0;
  for (let tries = 1; ; tries++) {
    const silence = new AbortController();
    const signal = AbortSignal.any([stop, silence.signal]);
    let timer;
    const expectBytes = () => {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(new TypeError("the node has fallen silent")), SILENCE_MS * (id ? 1 : 4));
    };
    try {
      expectBytes();
      const response = await (id
        ? request(`v1/streams/${id}?from=${tokens}`, { signal })
        : request("v1/chat/completions", { method: "POST", body, signal }));
      id = response.headers.get("X-Stream-Id");
      expectBytes();
      for await (const event of eventsOf(response, expectBytes)) {
        if (event.error) throw failure(event.error);
        if ("token_index" in event) [tokens, tries] = [event.token_index + 1, 0];
        yield event;
      }
      return;
    } catch (error) {
      if (!id || stop.aborted || tries >= TRIES_IN_A_ROW || !(error.resumable || isUnanswered(error))) throw error;
    } finally {
      clearTimeout(timer);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

async function showAnswer(prompt, signal) {
  const asked = performance.now();
  const body = JSON.stringify({ messages: [{ role: "user", content: prompt }], ...ANSWER_SETTINGS, stream: true });
  let first = 0;
  for await (const event of answerTo(body, signal)) {
    const now = performance.now();
    first ||= now;
    const [{ delta, finish_reason: finish }] = event.choices;
    if (delta.reasoning) {
      const words = Object.assign(document.createElement("span"), { className: "muted", textContent: delta.reasoning });
      byId("answer").append(words);
    }
    if (delta.content && byId("answer").lastChild?.className === "muted") byId("answer").append("\n\n");
    if (delta.content) byId("answer").append(delta.content);
    byId("outcome").textContent =
      `${event.token_index + 1} tokens in ${count(now - asked)} ms, the first after ${count(first - asked)} ms` +
      (finish ? ` · finished: ${finish}` : "");
  }
}

let running = null;

byId("try").addEventListener("submit", async (event) => {
  event.preventDefault();
  if (running) return running.abort();
  running = new AbortController();
  byId("answer").textContent = byId("outcome").textContent = "";
  byId("send").textContent = "Stop";
  try {
    await showAnswer(byId("prompt").value, running.signal);
  } catch (error) {
    byId("outcome").textContent = running.signal.aborted ? "Stopped." : `Failed: ${error.message}`;
  }
  running = null;
  byId("send").textContent = "Send";
});

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", encodeURI(byId("key").value.trim()));
  byId("key").value = "";
});

refresh();
