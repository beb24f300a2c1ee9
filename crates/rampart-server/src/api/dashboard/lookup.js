// Looks up a position, an event ID or an account key. The URL's fragment is the query, so a result has a link.

import { fetchJson } from "./api.js";
import { createElement, formatNumber, getElement, setText } from "./dom.js";
import { createLookupLink, decodeBody } from "./entries.js";

/** Identifies the latest lookup, so that a slow earlier one cannot replace its result. */
let lookupCount = 0;

function listEntryFields({ position, day, kind, id, event, verdict, day_end: dayEnd }) {
  const fields = { Position: formatNumber(position), Day: formatNumber(day), Kind: kind, ID: id };
  if (!event) {
    const { proof_digest: proofDigest, quorum } = dayEnd.certificate;
    return { ...fields, "Proof digest": proofDigest, Signers: quorum.signers, Signature: quorum.signature, Coin: dayEnd.coin };
  }
  const text = decodeBody(event.body);
  return {
    ...fields,
    Verdict: verdict,
    Account: createLookupLink(event.account),
    [text === undefined ? "Body (hex)" : "Body"]: text ?? event.body,
    "Body size": `${formatNumber(event.body.length / 2)} bytes`,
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

/** Returns the reply of `path`, also if it is a 404, whose label says at which position that is true. */
function fetchOptional(path) {
  return fetchJson(path).catch((error) => {
    if (error.reply?.code === "not_found") return error.reply;
    throw error;
  });
}

/** Returns a summary, the reply whose label it holds for, and the fields of the result. */
async function resolveQuery(query) {
  if (/^[0-9a-f]{64}$/.test(query)) {
    const [event, account] = await Promise.all([fetchOptional(`v1/events/${query}`), fetchOptional(`v1/accounts/${query}`)]);
    if (event.receipt) return ["Entry", event, listEntryFields(event.receipt.entry)];
    if (account.account) return ["Account", account, listAccountFields(account)];
    return [event.code ? "No event has this ID, and no account has this key" : "The event is pending on this server", event, {}];
  }
  if (!/^\d+$/.test(query) || !Number.isSafeInteger(Number(query)) || Number(query) < 1) {
    throw new Error("expected a position from 1, or the 64 hex digits of an event ID or an account key");
  }
  const page = await fetchJson(`v1/entries?from=${Number(query)}&limit=1`);
  return page.entries.length > 0 ? ["Entry", page, listEntryFields(page.entries[0])] : ["No entry has this position", page, {}];
}

async function showLookup() {
  const [query, lookupIndex] = [location.hash.slice(1), ++lookupCount];
  const showResult = (summary, fields = {}) => {
    if (lookupIndex !== lookupCount) return;
    setText("lookup-summary", summary);
    const createField = ([name, value]) => [createElement("dt", {}, [name]), createElement("dd", { dir: "auto" }, [value])];
    getElement("lookup-result").replaceChildren(...Object.entries(fields).flatMap(createField));
    if (query) getElement("lookup").scrollIntoView({ block: "nearest" });
  };
  getElement("query").value = query;
  showResult(query && "Searching…");
  if (!query) return;
  try {
    const [summary, label, fields] = await resolveQuery(query.toLowerCase());
    showResult(`${summary}, read at position ${formatNumber(label.committed_position)} in state ${label.state}.`, fields);
  } catch (error) {
    showResult(`The lookup failed: ${error.message}.`);
  }
}

export function installLookup() {
  getElement("lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#${getElement("query").value.replace(/[\s,]/g, "")}`);
    showLookup();
  });
  window.addEventListener("hashchange", showLookup);
  showLookup();
}
