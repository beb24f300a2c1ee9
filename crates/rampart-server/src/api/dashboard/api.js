// Requests to the server's API, whose paths are relative to the page, so that a proxy may add a prefix.

const REQUEST_TIMEOUT_MS = 5000;

/** Returns a successful reply. An error of the API throws with that `reply` as a property. */
export async function fetchJson(path) {
  // `fetch` refuses the page's own base URL if that has a user name.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.headers.get("Content-Type")?.includes("json")) throw new Error(`HTTP status ${response.status} from a proxy`);
  const reply = await response.json();
  if (!response.ok) throw Object.assign(new Error(reply.message ?? `HTTP status ${response.status}`), { reply });
  return reply;
}
