// Renders the latest entries.

import { fetchJson } from "./api.js";
import { createElement, formatNumber, getElement } from "./dom.js";

const MAX_PREVIEW_BYTES = 256;
const PREFIX_LENGTH = 12;
const PRESS_CHECK_INTERVAL_MS = 250;

/** Returns a link to the lookup of `query`. */
export function createLookupLink(query, text = query) {
  return createElement("a", { href: `#${query}`, title: query }, [text]);
}

/** Returns up to `maxByteCount` bytes of a body as text, or undefined if they are not UTF-8. */
export function decodeBody(hex, maxByteCount = Infinity) {
  const pairs = hex.slice(0, 2 * maxByteCount).match(/../g) ?? [];
  const isTruncated = hex.length > 2 * maxByteCount;
  const bytes = Uint8Array.from(pairs, (pair) => parseInt(pair, 16));
  try {
    const text = new TextDecoder("utf-8", { fatal: true }).decode(bytes, { stream: isTruncated });
    return isTruncated ? `${text}…` : text;
  } catch {
    return undefined;
  }
}

const isRejection = (verdict) => !["accepted", "approved", "enacted"].includes(verdict);

/** Says why a stub has no body. Only the server's proof tells an order from a local erasure. */
async function fetchStubReason({ position, verdict }) {
  if (isRejection(verdict)) return "not stored";
  const proof = await fetchJson(`v1/proofs/inclusion?position=${position}`).catch(() => undefined);
  if (!proof) return "not served, for an unknown reason";
  if (!proof.order) return "withheld by this server";
  const { verdict: stage, position: orderPosition } = proof.order.entry;
  return `${stage === "enacted" ? "erased" : "withheld"} on all servers by the order ${stage} at position ${formatNumber(orderPosition)}`;
}

/** Returns `entry`, with a `stubText` if it has no body. */
export async function explainStub(entry) {
  if (entry?.event?.body !== null) return entry;
  return { ...entry, stubText: `(${formatNumber(entry.event.body_length)} bytes, ${await fetchStubReason(entry)})` };
}

/** Returns up to `count` entries from `position` on, with the label of their page. */
export async function fetchEntries(position, count) {
  const page = await fetchJson(`v1/entries?from=${position}&limit=${count}`);
  return { ...page, entries: await Promise.all(page.entries.map(explainStub)) };
}

function createRow({ position, day, kind, id, event, verdict = "", stubText }) {
  const createPrefixLink = (hex) => createLookupLink(hex, `${hex.slice(0, PREFIX_LENGTH)}…`);
  const body = event?.body ?? "";
  const cells = {
    position: createLookupLink(position, formatNumber(position)),
    day: formatNumber(day),
    kind,
    verdict,
    id: createPrefixLink(id),
    account: event ? createPrefixLink(event.account) : "",
    body: stubText ?? decodeBody(body, MAX_PREVIEW_BYTES) ?? `(${formatNumber(body.length / 2)} bytes of binary data)`,
  };
  const createCell = ([className, content]) => createElement("td", { className, dir: "auto" }, content ? [content] : []);
  const row = createElement("tr", {}, Object.entries(cells).map(createCell));
  row.classList.toggle("day-end", !event);
  row.classList.toggle("rejected", Boolean(event) && isRejection(verdict));
  return row;
}

const getRowPosition = (row) => Number(row.querySelector(".position a").title);

const isRowInUse = (row) => row.querySelector("a:focus-visible") || (!getSelection().isCollapsed && getSelection().containsNode(row, true));

/**
 * Renders `entries`, newest first. An unchanged row keeps its element, and so the focus and the selection.
 * An older row that has either one stays, after the newer rows, if the log still has its entry.
 */
export async function renderEntries(entries, isSameFederation) {
  const table = getElement("entries");
  const entriesByPosition = new Map(entries.map((entry) => [entry.position, entry]));
  const isOlder = (row) => getRowPosition(row) < entries[0]?.position;
  // A selection that starts above the rows includes every new one, and would keep them without limit.
  const isSelectionBounded = () => getSelection().isCollapsed || table.contains(getSelection().getRangeAt(0).startContainer.parentNode);
  const isRetained = (row) => isSameFederation && isOlder(row) && isRowInUse(row) && (isSelectionBounded() || row.matches(":focus-within"));
  for (;;) {
    const position = [...table.children].filter(isRetained).map(getRowPosition).find((position) => !entriesByPosition.has(position));
    if (position) {
      entriesByPosition.set(position, (await fetchEntries(position, 1)).entries[0]);
    } else if (table.querySelector("a:active")) {
      // Moving the row of a pressed link would lose the click.
      await new Promise((resolve) => setTimeout(resolve, PRESS_CHECK_INTERVAL_MS));
    } else {
      break;
    }
  }
  for (const row of [...table.children]) {
    const entry = (!isOlder(row) || isRetained(row)) && entriesByPosition.get(getRowPosition(row));
    if (!entry || !createRow(entry).isEqualNode(row)) row.remove();
  }
  for (const entry of entries) {
    const nextRow = [...table.children].find((row) => getRowPosition(row) <= entry.position) ?? null;
    if (!nextRow || getRowPosition(nextRow) < entry.position) table.insertBefore(createRow(entry), nextRow);
  }
}
