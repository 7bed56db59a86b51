"use strict";

// Whatever comes from the server is set as text, never as markup.

const POLL_MS = 1000;
// Longer than the 10 s between keep-alive comments, so that only a dead or frozen node reaches it.
const SILENCE_MS = 15000;
const TRIES_IN_A_ROW = 20;
const HISTORY_POINTS = 60;
// Requests are far rarer than tokens, so their figures cover this many polls.
const POLLS_FOR_REQUESTS = 30;
const ZONES_POLL_MS = 3000;
const HUES = ["#2f6fde", "#e08a1e", "#2a9d6f", "#c94f7c", "#7b61c9", "#2aa7c0", "#9a7b3c"];
const WARNINGS_SHOWN = 4;
// At the API's default temperature of 1, a small trained model often talks nonsense.
const ANSWER_SETTINGS = { max_tokens: 200, temperature: 0.6, top_p: 0.9 };

const byId = (id) => document.getElementById(id);
const count = (value) => Math.round(value).toLocaleString("en");
const milliseconds = (micros) => (micros ? `${(micros / 1000).toFixed(2)} ms` : "–");

const duration = (seconds) => (!seconds ? "–" : seconds < 1 ? `${(1000 * seconds).toFixed(1)} ms` : `${seconds.toFixed(1)} s`);
const percent = (share) => `${count(100 * share)}%`;
const total = (numbers) => numbers.reduce((sum, number) => sum + number, 0);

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
  if (!response.ok) throw Object.assign(failure((await response.json()).error), { status: response.status });
  return response;
}

function showHealth(text, className) {
  byId("health").textContent = text;
  byId("health").className = `badge ${className}`;
}

const histories = {};

function showTrend(name, value, text) {
  const history = (histories[name] = [...(histories[name] ?? []), value].slice(-HISTORY_POINTS));
  const top = Math.max(...history) || 1;
  const line = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
  const x = (index) => (100 * index) / Math.max(history.length - 1, 10);
  line.setAttribute("points", history.map((point, index) => `${x(index)},${20 - (18 * point) / top}`).join(" "));
  byId(`${name}-line`).replaceChildren(line);
  byId(name).textContent = text;
}

// Both add up all models.
function bucketsOf(metrics, name) {
  const lines = metrics.matchAll(new RegExp(`^${name}_bucket\\{.*le="([^"]+)"\\} (\\S+)$`, "gm"));
  const ofAllModels = new Map();
  for (const [, bound, total] of lines) ofAllModels.set(bound, (ofAllModels.get(bound) ?? 0) + Number(total));
  return [...ofAllModels].map(([bound, total]) => ({ bound: Number(bound), total }));
}

function valueOf(metrics, name, labels = "") {
  const lines = metrics.matchAll(new RegExp(`^${name}\\{.*${labels}.*\\} (\\S+)$`, "gm"));
  return total([...lines].map(([, value]) => Number(value)));
}

// In seconds, interpolated within its bucket as Prometheus does; 0 if nothing was counted.
function quantileBetween(quantile, before, after) {
  const counts = after.map((bucket, index) => bucket.total - before[index].total);
  const rank = quantile * counts.at(-1);
  if (!(rank > 0)) return 0;
  const index = counts.findIndex((total) => total >= rank);
  const low = after[index - 1]?.bound ?? 0;
  const below = counts[index - 1] ?? 0;
  if (index === after.length - 1) return low;
  return low + ((after[index].bound - low) * (rank - below)) / (counts[index] - below);
}

let polls = [];

function showRequests(earlier, now) {
  const first = (quantile) => quantileBetween(quantile, earlier.firstTokens, now.firstTokens);
  showTrend("first", first(0.5), duration(first(0.5)));
  byId("first-note").textContent = `p99 ${duration(first(0.99))}`;
  byId("queue-note").textContent =
    `p99 wait ${duration(quantileBetween(0.99, earlier.waits, now.waits))} · ${count(now.refused - earlier.refused)} refused`;
  byId("queue-note").className = now.refused > earlier.refused ? "bad" : "muted";
  const [reused, computed] = ["reused_prompt_tokens", "prompt_tokens"].map((name) => now.counters[name] - earlier.counters[name]);
  const hits = reused / (reused + computed);
  showTrend("hits", hits || 0, Number.isNaN(hits) ? "–" : percent(hits));
}

function showPace(status, metrics) {
  const now = {
    time: performance.now(),
    coordinator: status.coordinator,
    counters: status.counters,
    gaps: bucketsOf(metrics, "vllm:inter_token_latency_seconds"),
    firstTokens: bucketsOf(metrics, "vllm:time_to_first_token_seconds"),
    waits: bucketsOf(metrics, "vllm:request_queue_time_seconds"),
    refused: valueOf(metrics, "moehub_api_errors_total", 'code="overloaded"'),
  };
  // Behind a proxy the next poll may reach another coordinator, whose counters are its own.
  const comparable = polls.filter((poll) => poll.coordinator === now.coordinator && poll.counters.tokens <= now.counters.tokens);
  if (comparable.length > 0) {
    const last = comparable.at(-1);
    const rate = (1000 * (now.counters.tokens - last.counters.tokens)) / (now.time - last.time);
    const gap = quantileBetween(0.99, last.gaps, now.gaps);
    showTrend("rate", rate, count(rate));
    showTrend("gap", gap, duration(gap));
    showRequests(comparable[0], now);
  }
  polls = [...polls, now].slice(-POLLS_FOR_REQUESTS);
  const waiting = status.waiting_streams ? ` + ${count(status.waiting_streams)} waiting` : "";
  showTrend("streams", status.running_streams, count(status.running_streams) + waiting);
  showTrend("queue", status.queued_requests, count(status.queued_requests));
  const cache = valueOf(metrics, "vllm:kv_cache_usage_perc");
  showTrend("cache", cache, percent(cache));
}

// A bar of `parts`, which are [name, amount], over their legend.
function showShares(id, parts, word, note) {
  const tinted = (made, index) => (made.style.setProperty("--hue", HUES[index % HUES.length]), made);
  const whole = total(parts.map(([, amount]) => amount)) || 1;
  const bar = parts.map(([name, amount], index) => {
    const piece = Object.assign(tinted(element("i", []), index), { title: name });
    piece.style.flexGrow = amount / whole;
    return piece;
  });
  const legend = parts.map(([name, amount], index) => tinted(element("span", `${name} ${word(amount, whole)}`), index));
  byId(id).replaceChildren(element("div", bar), element("p", [...legend, element("em", note, "muted")]));
}

function showTokenTime({ token_time: time }) {
  if (!time) return byId("token-time").replaceChildren(element("p", "No token in the last few seconds.", "muted"));
  const ofSpans = (field) => total(time.spans.map((span) => span[field]));
  const parts = [
    ["computing", ofSpans("compute_us")],
    ["queued at workers", ofSpans("queue_us")],
    ["on the wire", time.wire_us],
    ["sampling", time.sample_us],
    ["waiting its turn", time.paced_us],
  ];
  showShares("token-time", parts, milliseconds, `in all ${milliseconds(time.gap_us)}, then saving ${milliseconds(time.save_us)}`);
}

let workersUp = [];
const zoneTotals = new Map();

async function zonesSinceLastPoll(worker) {
  const { totals_us: now } = await (await request(`admin/nodes/${encodeURIComponent(worker)}/zones`)).json();
  const gains = Object.entries(now).map(([zone, micros]) => [zone, micros - zoneTotals.get(worker)?.[zone]]);
  zoneTotals.set(worker, now);
  return gains.every(([, micros]) => micros >= 0) ? gains : [];
}

// Only a coordinator tells this, and only to an admin.
async function refreshZones() {
  const answers = await Promise.allSettled(workersUp.map(zonesSinceLastPoll));
  if (answers.length > 0 && answers.every(({ reason }) => [403, 404].includes(reason?.status))) return;
  const sums = new Map();
  for (const [zone, micros] of answers.flatMap(({ value }) => value ?? [])) sums.set(zone, (sums.get(zone) ?? 0) + micros);
  const whole = total([...sums.values()]);
  const named = [...sums].filter(([, micros]) => micros >= whole / 100).sort((a, b) => b[1] - a[1]).slice(0, HUES.length);
  const rest = whole - total(named.map(([, micros]) => micros));
  byId("zones-title").hidden = byId("zones").hidden = !whole;
  if (whole) showShares("zones", named.map(([zone, micros]) => [zone.replaceAll("_", " "), micros]), (micros) => percent(micros / whole), `the rest ${percent(rest / whole)}`);
  setTimeout(refreshZones, whole ? ZONES_POLL_MS : POLL_MS);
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
  const sum = (field) => total(groups.map((group) => group[field]));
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
  showTokenTime(status);
  workersUp = status.nodes.filter(({ role, state }) => role === "worker" && state === "up").map(({ name }) => name);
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
refreshZones();
