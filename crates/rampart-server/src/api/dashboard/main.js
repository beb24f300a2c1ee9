// Polls the server's API and hands the replies to the panels. Each request fails by itself.

import { fetchJson } from "./api.js";
import { renderDag } from "./dag.js";
import { formatDuration, getElement, setText } from "./dom.js";
import { fetchEntries, renderEntries } from "./entries.js";
import { installLookup, pollLookup, renderLookupFreshness } from "./lookup.js";
import { renderEquivocations, renderLateServers, renderPeers, renderState, renderStatus, renderUpstreams } from "./panels.js";
import { Poller } from "./poller.js";
import { renderDisk, renderMembers } from "./summary.js";

const POLL_INTERVAL_MS = 1000;
const ENTRY_COUNT = 10;
const FRESHNESS_CHECK_INTERVAL_MS = 250;

/** The previous position and its arrival time, from which the entry rate follows. */
let previous;

const status = new Poller(
  () => fetchJson("v1/status"),
  (reply) => {
    const sample = reply && { position: reply.committed_position, timeMs: performance.now() };
    if (reply) {
      const entriesPerSecond = previous && (1000 * (sample.position - previous.position)) / (sample.timeMs - previous.timeMs);
      renderStatus(reply, diagnostics.reply, entriesPerSecond);
      renderMembers(reply);
      renderDisk(reply);
      diagnostics.pollServer();
      entries.pollServer();
      pollLookup();
    }
    previous = sample;
    renderFreshness();
  },
);

const diagnostics = new Poller(
  () => fetchJson("v1/diagnostics"),
  (reply) => {
    if (reply) {
      renderUpstreams(status.reply, reply);
      renderDag(getElement("dag"), reply);
      renderPeers(status.reply, reply);
      renderLateServers(reply);
      renderEquivocations(reply);
    }
    renderFreshness();
  },
);

const entries = new Poller(
  async () => {
    const { committed_position: position, federation_id: federationId } = status.reply;
    // A new cluster on this port can have other entries at the same positions.
    const isSameFederation = entries.reply?.federationId === federationId;
    // An erasure changes a body without changing the log's root, so each poll reads the entries.
    const reply = await fetchEntries(Math.max(1, position - ENTRY_COUNT + 1), ENTRY_COUNT);
    await renderEntries(reply.entries, isSameFederation);
    return { ...reply, federationId };
  },
  () => renderFreshness(),
);

function describeFailure(path, poller) {
  const failure = poller.error ? `The request for ${path} failed: ${poller.error.message}.` : `Waiting for ${path}.`;
  return poller.reply ? `${failure} The dimmed values are ${formatDuration(poller.getAgeMs())} old.` : failure;
}

/** Dims each panel whose reply is outdated, and withdraws the state, so that an old `current` is never shown. */
function renderFreshness() {
  for (const [name, poller] of Object.entries({ status, diagnostics, entries })) {
    const isFresh = poller.isFresh() && status.isFresh();
    const isExplained = isFresh || (poller !== status && !status.isFresh());
    setText(`${name}-alert`, isExplained ? "" : describeFailure(`v1/${name}`, poller));
    document.querySelectorAll(`[data-source=${name}]`).forEach((panel) => panel.classList.toggle("stale", !isFresh));
  }
  renderLookupFreshness();
  if (status.isFresh()) renderState(status.reply);
  else renderState({ state: status.error && !status.error.reply ? "unreachable" : "unknown", causes: [] });
}

installLookup();
setInterval(renderFreshness, FRESHNESS_CHECK_INTERVAL_MS);
setInterval(() => status.pollServer(), POLL_INTERVAL_MS);
document.addEventListener("visibilitychange", () => {
  renderFreshness();
  status.pollServer();
});
await status.pollServer();
