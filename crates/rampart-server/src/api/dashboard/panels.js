// Renders the status and the diagnostics.

import { createElement, formatDuration, formatNumber, getElement, setText } from "./dom.js";

const MAX_NAMED_PEER_COUNT = 24;
const MAX_LATE_SERVER_COUNT = 6;
/** A connected server whose latest vertex is further behind does not take part in the rounds. */
const MAX_ROUND_LAG = 16;
/** The caption of each condition of a server that needs attention. */
const PEER_PROBLEMS = {
  equivocator: "Signed two vertices of one round",
  incompatible: "Another peer protocol",
  disconnected: "Disconnected",
  follower: "Short of CPU time",
  behind: "No recent vertex",
};

const describeServer = (server) => `${server.index}: ${server.name}`;

const formatMilliseconds = (value) => (Number.isFinite(value) ? `${formatNumber(value)} ms` : "–");
const listMeasurements = (server) => [formatMilliseconds(server.lateness_ms), formatMilliseconds(server.round_trip_ms), server.version ?? "–"];

function describeFreshness({ staleness_ms: stalenessMs }) {
  if (stalenessMs === undefined) return "no recent reply";
  if (stalenessMs === null) return "no proof of freshness since the start";
  return `has all that was saved ${stalenessMs < 10_000 ? `${formatNumber(stalenessMs)} ms` : formatDuration(stalenessMs)} ago`;
}

/** Returns a warning while no further member may fail. The cause `quorum_margin_low` follows only after a minute. */
function describeMargin({ state, membership }) {
  const isExhausted = state === "current" && membership?.max_faulty_count > 0 && membership.fault_margin !== null && membership.fault_margin <= 0;
  return isExhausted ? "The next failure of a member can stop commits." : "";
}

/** Renders the state and its causes. A server that has left the members does not catch up, whatever its label says. */
export function renderState(status) {
  const { role, causes } = status;
  const state = ["leaving", "removed"].includes(role) && status.state !== "halted" ? role : status.state;
  setText("margin-alert", describeMargin(status));
  setText("state", state);
  setText("state-detail", describeFreshness(status));
  getElement("state").className = ["value", state, ...causes.map(({ severity }) => severity)].join(" ");
  const list = getElement("causes");
  const codes = causes.map(({ code }) => code).join();
  if (list.dataset.codes !== codes) {
    const createItem = ({ code, severity }) =>
      createElement("li", { className: severity }, [createElement("b", {}, [code]), createElement("span", { id: `cause-${code}` })]);
    list.dataset.codes = codes;
    list.replaceChildren(...causes.map(createItem));
  }
  for (const { code, message, age_ms: ageMs } of causes) setText(`cause-${code}`, ` for ${formatDuration(ageMs)}: ${message}`);
}

/** Renders the header and the other tiles. `diagnostics` and `entriesPerSecond` are undefined after the first poll. */
export function renderStatus(status, diagnostics, entriesPerSecond) {
  const { day_progress: day, submit_latency_ms: latency } = status;
  const identity = [
    status.server_index === null ? status.role : `${diagnostics?.servers[status.server_index]?.name ?? "server"} (index ${status.server_index})`,
    `federation ${status.federation_id.slice(0, 12)} of ${status.server_count} servers`,
    `version ${status.version}`,
  ];
  setText("identity", identity.join(" · "));
  document.title = `${identity[0]} · Rampart`;

  setText("position", formatNumber(status.committed_position));
  const rate = entriesPerSecond >= 0 ? `${formatNumber(entriesPerSecond)} entries/s · ` : "";
  setText("position-detail", `${rate}${formatNumber(status.pending_event_count)} pending`);
  getElement("catch-up").hidden = !status.catch_up_target;
  getElement("catch-up-progress").value = status.committed_position / (status.catch_up_target || 1);

  setText("day", formatNumber(status.day));
  setText("day-detail", `verified day proofs: ${formatNumber(status.verified_day)}`);
  getElement("chain-progress").value = day.completed_iterations / day.day_iterations;
  getElement("clock-progress").value = day.elapsed_ms / day.day_min_duration_ms;

  const hasSamples = latency.sample_count > 0;
  const quantiles = `p50 of ${formatNumber(latency.sample_count)} events · p99 ${formatNumber(latency.p99)} ms`;
  setText("latency", hasSamples ? `${formatNumber(latency.p50)} ms` : "–");
  setText("latency-detail", hasSamples ? quantiles : "no recent submission to this server");
  setText("round", `round ${formatNumber(status.round)} · commit ${formatNumber(status.commit_index)}`);
}

/** Renders one item for each server: its name, or a small square in a large federation. */
export function renderPeers({ peers, round, equivocators, server_index: ownIndex }, { servers }) {
  const getCondition = (server) => {
    if (equivocators.includes(server.index)) return "equivocator";
    if (server.index === ownIndex) return "own";
    if (!server.is_connected) return Number.isInteger(server.mismatched_protocol_version) ? "incompatible" : "disconnected";
    if (server.is_follower) return "follower";
    return server.latest_round + MAX_ROUND_LAG < round ? "behind" : "connected";
  };
  const list = getElement("peers");
  if (list.children.length !== servers.length) list.replaceChildren(...servers.map((_, index) => createElement("li", { id: `peer-${index}` })));
  for (const [index, server] of servers.entries()) {
    const [lateness, roundTrip, version] = listMeasurements(server);
    const details = `latest round ${server.latest_round}, lateness ${lateness}, round trip ${roundTrip}, version ${version}`;
    const title = `${describeServer(server)} (${getCondition(server)}, ${details})`;
    Object.assign(list.children[index], { className: getCondition(server), title });
    setText(`peer-${index}`, describeServer(server));
  }
  list.classList.toggle("compact", servers.length > MAX_NAMED_PEER_COUNT);
  const { connected_count: connected, total_count: total, required_count: required } = peers;
  setText("peer-summary", `${connected} of ${total} connected · a quorum needs ${required}`);

  const lines = Object.entries(PEER_PROBLEMS).flatMap(([condition, caption]) => {
    // An index alone is ambiguous, because a removal shifts the later ones.
    const names = servers.filter((server) => getCondition(server) === condition).map(({ index, name }) => `${index} (${name})`);
    const omitted = names.length > MAX_NAMED_PEER_COUNT ? ` and ${names.length - MAX_NAMED_PEER_COUNT} more` : "";
    return names.length > 0 ? [`${caption}: ${names.slice(0, MAX_NAMED_PEER_COUNT).join(", ")}${omitted}`] : [];
  });
  setText("peer-problems", lines.join("\n"));
}

/** Renders the servers whose vertices arrive last, and the number of connected servers with each version. */
export function renderLateServers({ servers }) {
  const measured = servers.filter((server) => Number.isFinite(server.lateness_ms));
  const latest = measured.sort((first, second) => second.lateness_ms - first.lateness_ms).slice(0, MAX_LATE_SERVER_COUNT);
  const createRow = (cells) => createElement("tr", {}, cells.map((cell) => createElement("td", {}, [cell])));
  getElement("late-servers").replaceChildren(...latest.map((server) => createRow([describeServer(server), ...listMeasurements(server)])));

  const counts = new Map();
  for (const { version } of servers.filter((server) => server.is_connected && server.version)) counts.set(version, (counts.get(version) ?? 0) + 1);
  const versions = [...counts].sort(([, first], [, second]) => second - first).slice(0, MAX_LATE_SERVER_COUNT);
  setText("peer-versions", versions.map(([version, count]) => `${count} with ${version}`).join(" · "));
}

/** Shows a mirror's upstreams in place of the panels of consensus. */
export function renderUpstreams({ peers }, { upstreams }) {
  for (const panel of document.querySelectorAll("[data-role]")) panel.hidden = (panel.dataset.role === "mirror") !== upstreams.length > 0;
  setText("upstream-summary", `${peers.connected_count} of ${peers.total_count} connected · a majority is ${peers.required_count}`);
  const describeUpstream = ({ url, label, error }) =>
    `${url}: ${error ?? (label ? `${label.state} at position ${formatNumber(label.committed_position)}` : "connecting")}`;
  setText("upstreams", upstreams.map(describeUpstream).join("\n"));
}

/** Renders each pair of conflicting vertices with its signed bytes. */
export function renderEquivocations({ equivocations, servers }) {
  const summary = equivocations.length > 0 ? "Signed two vertices for one round:" : "None seen by this server.";
  setText("misbehaviour-summary", summary);
  const container = getElement("equivocations");
  const openIds = new Set([...container.querySelectorAll("[open]")].map(({ id }) => id));
  const getId = (proof) => `equivocation-${proof.author}-${proof.round}`;
  const shownIds = [...container.children].map(({ id }) => id);
  if (shownIds.join() === equivocations.map(getId).join()) return;
  const items = equivocations.map((proof) =>
    createElement("details", { id: getId(proof), open: openIds.has(getId(proof)) }, [
      createElement("summary", {}, [`${describeServer(servers[proof.author])}, round ${proof.round}`]),
      ...proof.vertices.map((vertex, index) =>
        createElement("pre", {}, [`digest ${proof.digests[index]}\nvertex ${vertex}`]),
      ),
    ]),
  );
  container.replaceChildren(...items);
}
