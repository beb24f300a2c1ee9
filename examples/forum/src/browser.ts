// Runs in the browser: signs each form as an event, and submits it to the federation. The key never leaves the browser.

import { Account, Client, Federation } from "rampart-client";
import { ACTION, type Action, EVENT_KINDS } from "./actions.js";

const POLL_INTERVAL_MS = 100;
const RETRY_DELAY_MS = 1000;

const account = new Account(localStorage.getItem("secretSeed") ?? undefined);
localStorage.setItem("secretSeed", account.exportSecretSeed());
const statusElement = document.querySelector("output")!;
let client: Client | undefined;

const sleep = (delayMs: number) => new Promise((resolve) => setTimeout(resolve, delayMs));
const fetchJson = async (path: string) => (await fetch(path)).json();

async function createClient(): Promise<Client> {
  const { genesis, chain, serverUrls } = await fetchJson("/federation");
  const federation = new Federation(genesis);
  federation.importChain(chain);
  return new Client(federation, serverUrls);
}

/** Returns the position of the accepted event. */
async function submitAction(action: Action): Promise<number> {
  client ??= await createClient();
  const event = await client.signEvent(account, { kind: EVENT_KINDS[action.type], body: JSON.stringify(action) });
  let result = await client.submitEvent(event);
  if (result.outcome === "refused") throw result.error;
  // After `unknown`, only a receipt or a proven expiry is final. The same event takes at most one position, but a new one could post twice.
  while (result.outcome === "unknown" || result.outcome === "refused") result = await sleep(RETRY_DELAY_MS).then(() => client!.submitEvent(event));
  if (result.outcome === "expired") return submitAction(action);

  const { verdict, position } = result.receipt.entry;
  if (verdict === "accepted" || verdict === "already_registered") return position;
  // A rollback has voided the registration.
  if (verdict === "unknown_account") document.cookie = "account=; path=/; max-age=0";
  throw new Error(`the federation's verdict is ${verdict}`);
}

async function submitForm(form: HTMLFormElement): Promise<void> {
  const parsed = ACTION.safeParse({ ...JSON.parse(form.dataset.action!), ...Object.fromEntries(new FormData(form)) });
  if (!parsed.success) throw new Error(`the ${parsed.error.issues[0].path.join()} is empty or too long`);
  const position = await submitAction(parsed.data);
  document.cookie = `account=${account.key}; path=/; max-age=31536000; samesite=lax`;
  statusElement.textContent = `Saved at position ${position}`;
  // The receipt can precede the forum's replica.
  while ((await fetchJson("/position").catch(() => 0)) < position) await sleep(POLL_INTERVAL_MS);
  form.reset();
  location.reload();
}

document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = event.target as HTMLFormElement;
  [form.inert, statusElement.textContent] = [true, "Saving…"];
  submitForm(form).catch((error: Error) => ([form.inert, statusElement.textContent] = [false, `Failed: ${error.message}`]));
});
