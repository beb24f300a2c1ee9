// Runs in the browser: stores the text of each form as a draft, restores it, and sends it.

import { claimDraft, deleteDraft, type Draft, listDrafts, saveDraft } from "./drafts.js";
import { sendDraft, signDraft } from "./submission.js";

const SLOW_SEND_MS = 5000;

const statusElement = document.querySelector("output")!;
const draftIds = new Map<HTMLFormElement, string>();

const showError = (error: Error) => (statusElement.textContent = `Failed: ${error.message}`);
const listInputs = (form: HTMLFormElement) => [...form.querySelectorAll<HTMLInputElement>("input, textarea")];
const isEdited = (form: HTMLFormElement) => listInputs(form).some((input) => input.value !== input.defaultValue);

function readDraft(form: HTMLFormElement): Draft {
  if (!draftIds.has(form)) {
    draftIds.set(form, `${Date.now()} ${crypto.randomUUID()}`);
    void claimDraft(draftIds.get(form)!);
  }
  return { id: draftIds.get(form)!, formAction: form.dataset.action!, fields: Object.fromEntries(listInputs(form).map(({ name, value }) => [name, value])) };
}

/** Sends a draft. Its form, if this page has it, is read-only meanwhile. */
async function sendForm(draft: Draft, form?: HTMLFormElement): Promise<void> {
  statusElement.textContent = "Saving…";
  const timer = setTimeout(() => (statusElement.textContent = "Still saving. The forum keeps trying, also after a reload, and saves it only once."), SLOW_SEND_MS);
  if (form) form.inert = true;
  try {
    if (!draft.event) await signDraft(draft);
    const { url } = await sendDraft(draft.id);
    statusElement.textContent = "Saved";
    if (!form) return;
    form.reset();
    url ? location.assign(url) : location.reload();
  } catch (error) {
    showError(error as Error);
    if (form) form.inert = false;
  } finally {
    clearTimeout(timer);
  }
}

/** Gives each form its newest draft that no other tab edits, and continues with the drafts that are signed. */
async function restoreDrafts(): Promise<void> {
  if (!isSecureContext) throw new Error("the forum needs HTTPS");
  for (const draft of (await listDrafts()).reverse()) {
    const findForm = () => [...document.forms].find((form) => form.dataset.action === draft.formAction && !form.inert && !isEdited(form));
    const isClaimed = findForm() && (await claimDraft(draft.id));
    // Every tab shows a signed draft, so that the user does not type it again.
    const form = isClaimed || draft.event ? findForm() : undefined;
    if (form && isClaimed) draftIds.set(form, draft.id);
    if (form) for (const input of listInputs(form)) input.value = draft.fields[input.name];
    if (draft.event) void sendForm(draft, form);
  }
}

document.addEventListener("input", (event) => {
  const form = (event.target as HTMLInputElement).form!;
  const draft = readDraft(form);
  (isEdited(form) ? saveDraft(draft) : deleteDraft(draft.id)).catch(showError);
});

document.addEventListener("submit", (event) => {
  event.preventDefault();
  const form = event.target as HTMLFormElement;
  if (!form.inert) void sendForm(readDraft(form), form);
});

restoreDrafts().catch(showError);
