// Runs in the browser: stores each draft until the forum shows it. Unlike `localStorage`, IndexedDB reports when a write is durable.

import type { SignedEvent } from "rampart-client";

export interface Draft {
  /** It starts with the creation time, by which the drafts are sorted. */
  id: string;
  /** The `data-action` of the draft's form. */
  formAction: string;
  fields: Record<string, string>;
  /** The signed draft. A server may have it, so only a proven expiry allows another signature. */
  event?: SignedEvent;
}

const database = new Promise<IDBDatabase>((resolve, reject) => {
  const request = indexedDB.open("forum");
  request.onupgradeneeded = () => request.result.createObjectStore("drafts", { keyPath: "id" });
  request.onsuccess = () => resolve(request.result);
  request.onerror = () => reject(request.error);
});

async function runTransaction<T>(sendRequest: (store: IDBObjectStore) => IDBRequest<T>, durability: IDBTransactionDurability = "strict"): Promise<T> {
  const transaction = (await database).transaction("drafts", "readwrite", { durability });
  const request = sendRequest(transaction.objectStore("drafts"));
  // Without an explicit commit, a navigation aborts the transaction.
  transaction.commit();
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(transaction.error);
  });
}

export const listDrafts = () => runTransaction<Draft[]>((store) => store.getAll());
export const loadDraft = (id: string) => runTransaction<Draft | undefined>((store) => store.get(id));
export const saveDraft = (draft: Draft) => runTransaction((store) => store.put(draft), draft.event ? "strict" : "relaxed");
export const deleteDraft = (id: string) => runTransaction((store) => store.delete(id));

/** Locks a draft for as long as this page is open, so that no two tabs edit it. Returns false if another tab has the lock. */
export function claimDraft(id: string): Promise<boolean> {
  return new Promise((resolve) => navigator.locks.request(`edit ${id}`, { ifAvailable: true }, (lock) => (resolve(lock !== null), lock && new Promise(() => {}))));
}
