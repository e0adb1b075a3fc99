// Renders network.json once a second. Names and messages come from replicas, so they only ever
// become text nodes.

const POLL_INTERVAL_MILLIS = 1_000;
const FETCH_TIMEOUT_MILLIS = 5_000;
const RATE_WINDOW_SAMPLE_COUNT = 5;
const LATENCY_WINDOW_SAMPLE_COUNT = 30;
const MAX_SAMPLE_COUNT = 120;
const MAX_NAMED_REPLICA_COUNT = 2;
const CHART_HEIGHT = 30;

const STATE_STYLES = {
  available: "good",
  unavailable: "bad",
  unknown: "bad",
  rejected: "warning",
  pending: "warning",
};
const STATE_LABELS = {
  available: "accepts writes",
  unavailable: "refuses writes",
  unknown: "no status",
  rejected: "key rejected",
};
const ROLE_STYLES = {
  leader: "accent",
  follower: "",
  unreachable: "bad",
  retiring: "muted",
  spare: "muted",
};

/** The latest views, oldest first, each with its time, ledger size and rate. */
const samples = [];

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Gives `parent` the content of `nodes`, and keeps each unchanged node, so a selection stays. */
function updateChildren(parent, nodes) {
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(node);
    } else if (current.cloneNode().isEqualNode(node.cloneNode())) {
      updateChildren(current, [...node.childNodes]);
    } else {
      current.replaceWith(node);
    }
  });
  [...parent.childNodes].slice(nodes.length).forEach((node) => node.remove());
}

function setText(id, text) {
  updateChildren(document.getElementById(id), [document.createTextNode(text)]);
}

function formatNumber(value, unit = "") {
  return value === null ? "–" : Math.round(value).toLocaleString("en-US") + unit;
}

function formatTime(timeMillis) {
  return new Date(timeMillis).toISOString().slice(0, 19).replace("T", " ");
}

function addSample(view) {
  const sizes = view.regions.map((region) => region.ledger_size).filter((size) => size !== null);
  const sample = {
    view,
    timeMillis: performance.now(),
    wallClockMillis: Date.now(),
    ledgerSize: sizes.length > 0 ? Math.max(...sizes) : null,
    rate: null,
  };
  samples.push(sample);
  samples.splice(0, samples.length - MAX_SAMPLE_COUNT);
  const earlier = samples.at(-RATE_WINDOW_SAMPLE_COUNT) ?? samples[0];
  if (earlier !== sample && earlier.ledgerSize !== null && sample.ledgerSize !== null) {
    const seconds = (sample.timeMillis - earlier.timeMillis) / 1_000;
    sample.rate = Math.max(0, sample.ledgerSize - earlier.ledgerSize) / seconds;
  }
  return sample;
}

/** Returns the oldest recent report of `replica` that is not from before a restart. */
function findBaseline(region, replica) {
  return samples
    .slice(-LATENCY_WINDOW_SAMPLE_COUNT)
    .flatMap(({ view }) => view.regions.find(({ name }) => name === region.name)?.replicas ?? [])
    .find(
      ({ name, latency_buckets, request_count }) =>
        name === replica.name &&
        latency_buckets.length === replica.latency_buckets.length &&
        request_count <= replica.request_count,
    );
}

/** Sums the histograms of `regions` over the recent samples. */
function sumLatencies(regions) {
  const totals = { requestCount: 0, countsByBound: new Map() };
  for (const region of regions) {
    for (const replica of region.replicas) {
      const baseline = findBaseline(region, replica);
      totals.requestCount += replica.request_count - baseline.request_count;
      replica.latency_buckets.forEach(({ upper_bound_millis: bound, cumulative_count }, index) => {
        const count = cumulative_count - baseline.latency_buckets[index].cumulative_count;
        totals.countsByBound.set(bound, (totals.countsByBound.get(bound) ?? 0) + count);
      });
    }
  }
  return totals;
}

function formatPercentile({ requestCount, countsByBound }, fraction) {
  if (requestCount <= 0) {
    return "–";
  }
  const bucket = [...countsByBound].find(([, count]) => count >= fraction * requestCount);
  return bucket
    ? `≤ ${formatNumber(bucket[0], " ms")}`
    : `> ${formatNumber(Math.max(...countsByBound.keys()), " ms")}`;
}

function renderHealth(text, style) {
  document.getElementById("health").className = `badge ${style}`;
  setText("health", text);
}

function listWarnings({ cause, role, warnings }) {
  if (cause !== "none") {
    return [cause.replace("_", " "), ...warnings];
  }
  return role === "unreachable" ? [role] : warnings;
}

/** Names every problem of `region`. Replicas that share one are counted, so none hides another. */
function listProblems(region) {
  const replicasByProblem = Map.groupBy(region.replicas, (replica) =>
    listWarnings(replica).join(", "),
  );
  replicasByProblem.delete("");
  return [
    ...[...replicasByProblem].flatMap(([problem, replicas]) =>
      replicas.length > MAX_NAMED_REPLICA_COUNT
        ? [`${replicas.length} replicas of ${region.name}: ${problem}`]
        : replicas.map(({ name }) => `${name}: ${problem}`),
    ),
    ...region.warnings.map((warning) => `${region.name}: ${warning}`),
  ];
}

/** Returns a text with every kind of problem, worst first, and the style of the worst. */
function describeHealth(regions) {
  const describeRegions = (prefix, style, condition) => {
    const names = regions.filter(condition).map(({ name }) => name);
    return names.length > 0 ? [[`${prefix} ${names.join(", ")}`, style]] : [];
  };
  const problems = [
    ...describeRegions("No status from", "bad", ({ state }) => state === "unknown"),
    ...describeRegions("Writes refused in", "bad", ({ state }) => state === "unavailable"),
    ...describeRegions(
      "The profile's key is rejected in",
      "warning",
      ({ state }) => state === "rejected",
    ),
    ...describeRegions(
      "No quorum margin in",
      "warning",
      ({ state, quorum_margin: margin }) => state === "available" && margin <= 0,
    ),
    // A region without any answer is one problem, so its replicas are not listed.
    ...regions
      .filter(({ state }) => state !== "unknown")
      .flatMap(listProblems)
      .map((text) => [text, "warning"]),
    ...describeRegions("Connecting to", "muted", ({ state }) => state === "connecting"),
  ];
  return problems.length > 0
    ? [problems.map(([text]) => text).join(" · "), problems[0][1]]
    : ["All regions accept writes", "good"];
}

function renderFigures({ view, ledgerSize, rate }) {
  setText("network", `${view.name} · ${view.network_id.slice(0, 12)}`);
  setText("ledger-size", formatNumber(ledgerSize));
  setText("throughput", rate > 0 && rate < 10 ? rate.toFixed(1) : formatNumber(rate));
  const maxRate = Math.max(1, ...samples.map((sample) => sample.rate));
  const points = samples.map(
    (sample, index) =>
      `${MAX_SAMPLE_COUNT - samples.length + index},${CHART_HEIGHT * (1 - sample.rate / maxRate)}`,
  );
  document.getElementById("throughput-chart").setAttribute("points", points.join(" "));

  const latencies = sumLatencies(view.regions);
  setText("latency", formatPercentile(latencies, 0.5));
  setText(
    "latency-detail",
    latencies.requestCount > 0
      ? `median; p99 ${formatPercentile(latencies, 0.99)}`
      : "no recent transfers reported",
  );
  const coordinator = view.regions.find((region) => region.coordinates);
  setText("coordinator", coordinator?.name ?? "–");
}

function describeProgress(replica, region) {
  if (replica.sync_fraction !== null) {
    const bar = createElement("progress", "");
    bar.value = replica.sync_fraction;
    return [bar, `${Math.floor(replica.sync_fraction * 100)}%`];
  }
  if (replica.ledger_size === null) {
    return [];
  }
  const lag = (samples.at(-1).ledgerSize ?? 0) - replica.ledger_size;
  if (lag > 0) {
    return [formatNumber(lag, " behind")];
  }
  // A region that refuses writes may be cut off, together with this dashboard, from a longer ledger.
  return [region.state === "available" ? "in sync" : formatNumber(replica.ledger_size, " entries")];
}

function createReplicaRows(replica, region) {
  const row = createElement(
    "tr",
    "",
    createElement("td", "", replica.name),
    createElement("td", ROLE_STYLES[replica.role] ?? "warning", replica.role),
    createElement("td", "number muted", ...describeProgress(replica, region)),
  );
  const detail = createElement(
    "td",
    listWarnings(replica).length > 0 ? "detail warning" : "detail",
    replica.detail,
  );
  detail.colSpan = row.cells.length;
  return replica.detail ? [row, createElement("tr", "", detail)] : [row];
}

function createRegionFigures(region) {
  const margin = region.quorum_margin;
  const figures = [
    ["Quorum margin", margin, margin > 0 ? "" : margin === 0 ? "warning" : "bad"],
    ["Lag", formatNumber(region.lag_millis, " ms"), ""],
    ["p99", formatPercentile(sumLatencies([region]), 0.99), ""],
    ["Epoch", formatNumber(region.epoch), ""],
  ];
  return createElement(
    "dl",
    "",
    ...figures.map(([label, value, style]) =>
      createElement("div", "", createElement("dt", "", label), createElement("dd", style, value)),
    ),
  );
}

function createRegionCard(region) {
  const state = STATE_LABELS[region.state] ?? region.state;
  return createElement(
    "article",
    `card ${region.state}`,
    createElement(
      "div",
      "title",
      createElement("h3", "", region.name),
      createElement("span", `badge ${STATE_STYLES[region.state] ?? "muted"}`, state),
    ),
    region.quorum_margin === null ? "" : createRegionFigures(region),
    createElement(
      "table",
      "",
      ...region.replicas.flatMap((replica) => createReplicaRows(replica, region)),
    ),
    ...region.notes.map((note) => createElement("p", "note", note)),
  );
}

function createHistoryRow({ time_millis, region, epoch, joined, left, position }) {
  const changes = [
    [joined, "joined"],
    [left, "left"],
  ]
    .filter(([names]) => names.length > 0)
    .map(([names, verb]) => `${names.join(", ")} ${verb}`);
  return createElement(
    "tr",
    "",
    createElement("td", "muted", formatTime(time_millis)),
    createElement("td", "", region),
    createElement("td", "", epoch),
    createElement("td", "", changes.join("; ") || "same voters, new signing keys"),
    createElement("td", "number", formatNumber(position)),
  );
}

function describeHistory({ history, regions_without_history: missing }) {
  if (missing.length > 0) {
    return `The current history of ${missing.join(", ")} has not been read.`;
  }
  return history.length > 0 ? "" : "Every region has its first voters.";
}

function renderView(view) {
  renderFigures(addSample(view));
  renderHealth(...describeHealth(view.regions));
  updateChildren(document.getElementById("regions"), view.regions.map(createRegionCard));
  updateChildren(document.getElementById("history"), view.history.map(createHistoryRow));
  setText("history-note", describeHistory(view));
}

async function fetchView() {
  try {
    const response = await fetch("network.json", {
      signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS),
    });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

function describeStaleness() {
  const text = "Out of date: kestrel dashboard does not answer";
  if (samples.length === 0) {
    return text;
  }
  const { wallClockMillis } = samples.at(-1);
  const age = formatNumber((Date.now() - wallClockMillis) / 1_000, " s");
  return `${text} · Last update ${age} ago, at ${formatTime(wallClockMillis)} UTC`;
}

async function refreshPage() {
  const view = await fetchView();
  setTimeout(refreshPage, POLL_INTERVAL_MILLIS);
  document.querySelector("main").classList.toggle("stale", view === null);
  if (view === null) {
    renderHealth(describeStaleness(), "bad");
  } else {
    renderView(view);
  }
}

await refreshPage();
