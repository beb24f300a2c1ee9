// Looks up a position, an event ID or an account key. The URL's fragment is the query, so a result has a link.

import { fetchJson } from "./api.js";
import { createElement, formatNumber, getElement, setText } from "./dom.js";
import { createLookupLink, decodeBody, explainStub, fetchEntries } from "./entries.js";
import { Poller } from "./poller.js";

/** Repeats the open lookup. It is undefined without a query. */
let poller;
/** The JSON of the displayed fields. Unchanged fields keep their elements, and so the selection and the focus. */
let displayedFields;

function listEntryFields({ position, day, kind, id, event, verdict, stubText, day_end: dayEnd }) {
  const fields = { Position: formatNumber(position), Day: formatNumber(day), Kind: kind, ID: id };
  if (!event) {
    const { proof_digest: proofDigest, quorum } = dayEnd.certificate;
    return { ...fields, "Proof digest": proofDigest, Signers: quorum.signers, Signature: quorum.signature, Coin: dayEnd.coin };
  }
  const text = stubText ?? decodeBody(event.body);
  return {
    ...fields,
    Verdict: verdict,
    Account: createLookupLink(event.account),
    [text === undefined ? "Body (hex)" : "Body"]: text ?? event.body,
    "Body size": `${formatNumber(event.body_length ?? event.body.length / 2)} bytes`,
    "Body hash": event.body_hash,
    "Expiry position": formatNumber(event.expiry_position),
    Nonce: event.nonce,
    Signature: event.signature,
  };
}

function listAccountFields({ account, day }) {
  const describeUnlock = (unlockDay) => (unlockDay <= day ? "unlocked" : `locked until day ${formatNumber(unlockDay)}`);
  const { key, age, registration_day: registrationDay, unlock_days: unlockDays } = account;
  return {
    Account: key,
    Age: `${formatNumber(age)} ${age === 1 ? "day" : "days"} on day ${formatNumber(day)}`,
    Registered: registrationDay < 0 ? "imported at the founding" : `on day ${formatNumber(registrationDay)}`,
    Votes: describeUnlock(unlockDays.vote),
    Posts: describeUnlock(unlockDays.post),
    Moderation: describeUnlock(unlockDays.moderation),
  };
}

/** Returns the reply of `path`, also if it is a 404, whose label says at which position that is true, or a 451 with a stub. */
function fetchOptional(path) {
  return fetchJson(path).catch((error) => {
    if (["not_found", "body_withheld"].includes(error.reply?.code)) return error.reply;
    throw error;
  });
}

/** Returns a summary, the reply whose label it holds for, and the fields of the result. */
async function resolveQuery(query) {
  if (/^[0-9a-f]{64}$/.test(query)) {
    const event = await fetchOptional(`v1/events/${query}`);
    if (event.receipt) return ["Entry", event, listEntryFields(await explainStub(event.receipt.entry))];
    const account = await fetchOptional(`v1/accounts/${query}`);
    if (account.account) return ["Account", account, listAccountFields(account)];
    if (event.first_indexed_position > 1) {
      return [`No account has this key. This server can search events only from position ${formatNumber(event.first_indexed_position)}, so ask an archive for an earlier one`, event, {}];
    }
    return [event.code ? "No event has this ID, and no account has this key" : "The event is pending on this server", event, {}];
  }
  if (!/^\d+$/.test(query) || !Number.isSafeInteger(Number(query)) || Number(query) < 1) {
    throw new Error("expected a position from 1, or the 64 hex digits of an event ID or an account key");
  }
  const page = await fetchEntries(Number(query), 1);
  return page.entries.length > 0 ? ["Entry", page, listEntryFields(page.entries[0])] : ["No entry has this position", page, {}];
}

/** A screen reader announces `summary`, but not `labelText`, which changes every second. */
function renderSummary(summary, labelText = "") {
  setText("lookup-status", summary);
  setText("lookup-label", labelText);
}

function renderFields(fields) {
  const json = JSON.stringify(fields, (_, value) => (value instanceof Node ? value.textContent : value));
  if (json === displayedFields) return;
  displayedFields = json;
  const createField = ([name, value]) => [createElement("dt", {}, [name]), createElement("dd", { dir: "auto" }, [value])];
  getElement("lookup-result").replaceChildren(...Object.entries(fields).flatMap(createField));
}

/** Returns the decoded fragment. A hand-written link may have an invalid escape, which stays as it is. */
function readQuery() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return location.hash.slice(1);
  }
}

async function showLookup() {
  const query = readQuery();
  const handleResult = (result) => {
    // A slow earlier lookup must not replace the result of a later one.
    if (poller !== queryPoller) return;
    if (result) {
      const [summary, label, fields] = result;
      renderSummary(summary, `, read at position ${formatNumber(label.committed_position)} in state ${label.state}.`);
      renderFields(fields);
    } else {
      renderSummary(`The lookup failed: ${poller.error.message}.`);
    }
    renderLookupFreshness();
  };
  const queryPoller = query ? new Poller(() => resolveQuery(query.toLowerCase()), handleResult) : undefined;
  poller = queryPoller;
  getElement("query").value = query;
  renderSummary(query && "Searching…");
  renderFields({});
  if (!query) return;
  getElement("lookup").scrollIntoView({ block: "nearest" });
  await poller.pollServer();
  if (poller === queryPoller) getElement("lookup").scrollIntoView({ block: "nearest" });
}

export function pollLookup() {
  poller?.pollServer();
}

/** Dims the result if its reply is outdated. */
export function renderLookupFreshness() {
  getElement("lookup-output").classList.toggle("stale", Boolean(poller?.reply) && !poller.isFresh());
}

export function installLookup() {
  getElement("lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const text = getElement("query").value.trim();
    const hasThousandsSeparators = /^\d{1,3}([\s,]\d{3})+$/.test(text);
    history.pushState(null, "", `#${hasThousandsSeparators ? text.replace(/\D/g, "") : encodeURIComponent(text)}`);
    showLookup();
  });
  window.addEventListener("hashchange", showLookup);
  // A link to the open query causes no `hashchange`.
  document.addEventListener("click", (event) => {
    if (event.target.closest("a")?.href === location.href) showLookup();
  });
  showLookup();
}
