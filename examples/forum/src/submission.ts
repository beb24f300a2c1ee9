// Runs in the browser: signs a draft and submits it to the federation, so that it takes one position. The key never leaves the browser.

import { Account, ApiError, Client, Federation, type SignedEvent, VerificationError } from "rampart-client";
import { ACTION, EVENT_KINDS } from "./actions.js";
import { deleteDraft, type Draft, loadDraft, saveDraft } from "./drafts.js";

/** What the forum's replica has made of an event. `url` is the page of a new post or community. */
export type Effect = { url?: string; error?: string };

const POLL_INTERVAL_MS = 100;
const MAX_POLL_COUNT = 50;
const RETRY_DELAY_MS = 1000;
const VERDICT_MESSAGES: Record<string, string> = {
  account_too_young: "your account is too young for this",
  unknown_account: "your account is not registered, so reload the page and register",
};

const account = new Account(localStorage.getItem("secretSeed") ?? undefined);
localStorage.setItem("secretSeed", account.exportSecretSeed());
let client: Client | undefined;

const sleep = (delayMs: number) => new Promise((resolve) => setTimeout(resolve, delayMs));
const fetchJson = (path: string) => fetch(path).then((response) => response.json());

async function getClient(): Promise<Client> {
  if (client) return client;
  const { genesis, chain, serverUrls } = await fetchJson("/federation");
  const federation = new Federation(genesis);
  federation.importChain(chain);
  return (client = new Client(federation, serverUrls));
}

/** Stores `draft` with a new event before any server has that. A reload then submits the same event, which cannot take a second position. */
export async function signDraft(draft: Draft): Promise<void> {
  const parsed = ACTION.safeParse({ ...JSON.parse(draft.formAction), ...draft.fields });
  if (!parsed.success) throw new Error(`the ${parsed.error.issues[0].path.join()} ${parsed.error.issues[0].message}`);
  const content = { kind: EVENT_KINDS[parsed.data.type], body: JSON.stringify(parsed.data) };
  const event = await getClient().then((client) => client.signEvent(account, content)).catch((cause) => {
    throw cause instanceof VerificationError ? cause : new Error("the servers are unavailable, so nothing was sent. Try again later", { cause });
  });
  await saveDraft({ ...draft, event });
}

/** Makes one attempt. Returns undefined while the effect is unknown. */
async function submitDraft(draft: Draft, event: SignedEvent): Promise<Effect | undefined> {
  const result = await (await getClient()).submitEvent(event);
  if (result.outcome === "expired") await signDraft(draft);
  if (result.outcome === "refused" && result.error instanceof ApiError && result.error.status === 413) return { error: result.error.message };
  // Even after a refusal, an earlier request may save the event.
  if (result.outcome !== "saved") return undefined;

  const { verdict, id } = result.receipt.entry;
  // A rollback can void a registration.
  document.cookie = `account=${account.key}; path=/; max-age=${verdict === "unknown_account" ? 0 : 31536000}; samesite=lax`;
  if (verdict === "already_registered") return {};
  if (verdict !== "accepted") return { error: VERDICT_MESSAGES[verdict] ?? `the federation's verdict is ${verdict}` };
  // The receipt can precede the forum's replica. If a rollback voids it, the next call saves the event again.
  for (let pollCount = 0; pollCount < MAX_POLL_COUNT; pollCount++) {
    const effect = await fetchJson(`/events/${id}`);
    if (effect) return effect;
    await sleep(POLL_INTERVAL_MS);
  }
}

/** Submits a signed draft until its effect is known, and deletes it. Throws if it has no effect, and then keeps its text. */
export async function sendDraft(id: string): Promise<Effect> {
  // One tab at a time sends a draft, because two could each replace an expired event.
  return navigator.locks.request(`send ${id}`, async () => {
    for (let draft; (draft = await loadDraft(id)); await sleep(RETRY_DELAY_MS)) {
      if (!draft.event) throw new Error("it was not saved; see the other tab");
      const effect = await submitDraft(draft, draft.event).catch((error): Effect | undefined => {
        // The event belongs to another federation. Other errors are temporary.
        if (error instanceof VerificationError && error.reason === "event_signature") return { error: error.message };
      });
      if (!effect) continue;
      await (effect.error ? saveDraft({ ...draft, event: undefined }) : deleteDraft(id));
      if (effect.error) throw new Error(effect.error);
      return effect;
    }
    // Another tab has sent it.
    return {};
  });
}
