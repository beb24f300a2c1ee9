// Materializes the verified feed into SQLite, exactly once.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { DatabaseSync, enhance } from "@photostructure/sqlite";
import { type Client, decodeOrder, type Entry, type EventEntry, Federation, type FeedPage, hexToBytes, RollbackError } from "rampart-client";
import { parseAction } from "./actions.js";

export type Database = ReturnType<typeof openDatabase>;

const REQUEST_TIMEOUT_MS = 5000;
const CLEAR_EVENTS = "DELETE FROM events; UPDATE feed SET position = 0, cursor = NULL";

/** Ends the open pass of `refreshBodies`, which would wait for void positions after a rollback. */
let passController = new AbortController();

export function openDatabase(path: string) {
  const database = enhance(new DatabaseSync(path));
  const hasTable = (name: string) => database.prepare("SELECT 1 FROM sqlite_schema WHERE name = ?").get(name) !== undefined;
  // A database without `orders` cannot tell which bodies may return, so it is rebuilt from the log.
  if (hasTable("events") && !hasTable("orders")) database.exec(`PRAGMA secure_delete = ON; BEGIN; ${CLEAR_EVENTS}; COMMIT`);
  database.exec(readFileSync(new URL("../../src/schema.sql", import.meta.url), "utf8"));
  // A kill may have followed an erasure.
  truncateWal(database);
  return database;
}

/** `secure_delete` overwrites an erased body, but SQLite's write-ahead log keeps old pages until this checkpoint. */
const truncateWal = (database: { exec(sql: string): void }) => database.exec("PRAGMA wal_checkpoint(TRUNCATE)");

export function getFeedState(database: Database): { position: number; cursor?: string | null; chain?: string } {
  return database.prepare("SELECT * FROM feed").get() ?? { position: 0 };
}

/** Follows the log for ever. After a rollback, it rebuilds the database from position 1. */
export async function followLog(client: Client, database: Database): Promise<never> {
  const { chain } = getFeedState(database);
  // With only the genesis, the client would trust the keys of former members.
  if (chain) client.federation.importChain(chain);

  // A kill at any point leaves either a whole page with its cursor, or neither.
  const applyPage = database.transaction(({ entries, cursor }: FeedPage) => {
    for (const entry of entries) applyEntry(database, entry);
    database.prepare("REPLACE INTO feed VALUES (1, ?, ?, ?)").run(entries.at(-1)!.position, cursor!, JSON.stringify(client.federation.exportChain()));
  });
  const clearLog = database.transaction(() => database.exec(`DELETE FROM orders; ${CLEAR_EVENTS}`));

  for (;;) {
    try {
      for await (const page of client.followPages(getFeedState(database).cursor ?? 1)) {
        if (page.entries.length > 0) applyPage(page);
        if (page.entries.some(decodeOrder)) truncateWal(database);
      }
    } catch (error) {
      if (!(error instanceof RollbackError)) throw error;
      console.warn(`Rebuilding the database: ${error.message}`);
      clearLog();
      passController.abort();
    }
  }
}

/**
 * Reads the applied entries again, `intervalMs` after the start and after each pass. No entry announces that
 * operators have erased a body with `rampart erase`, or that a body has returned.
 */
export async function refreshBodies(client: Client, serverUrls: string[], database: Database, intervalMs: number): Promise<never> {
  /** Returns whether a row has changed. */
  const refreshPage = database.transaction((entries: Entry[], cancellationPosition: number) => {
    // A server that is behind can still send the body of an order.
    const update = database.prepare(`UPDATE events SET action = ?1 WHERE position = ?2 AND id = ?3 AND action IS NOT ?1
      AND NOT EXISTS (SELECT 1 FROM orders WHERE target_position = ?2 AND target_id = ?3 AND (stage = 'enacted' OR position > ?4))`);
    let changeCount = 0;
    for (const entry of entries) {
      if (entry.kind !== "day_end") changeCount += update.run(encodeAction(entry), entry.position, entry.id, cancellationPosition).changes;
    }
    return changeCount > 0;
  });

  for (;;) {
    await sleep(intervalMs);
    const lastPosition = getFeedState(database).position;
    passController = new AbortController();
    const cancellationPosition = await fetchCancellationPosition(client, serverUrls, lastPosition);
    try {
      for await (const { entries } of client.followPages(1, { lastPosition, signal: passController.signal })) {
        if (refreshPage(entries, cancellationPosition)) truncateWal(database);
      }
    } catch (error) {
      // `followLog` rebuilds the database.
      if (!(error instanceof RollbackError)) throw error;
    }
  }
}

/** Returns the last position up to `logSize` at which a change of the erasure policy has cancelled the open orders, or 0. */
async function fetchCancellationPosition(client: Client, serverUrls: string[], logSize: number): Promise<number> {
  // The client reads the chain only when the signers change, and this copy cannot affect its choice of a branch.
  const federation = new Federation(client.federation.genesis);
  federation.importChain(client.federation.exportChain());
  await Promise.allSettled(serverUrls.map(async (url) => {
    const response = await fetch(`${url.replace(/\/$/, "")}/v1/configurations?after=${federation.configurationNumber}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    federation.importChain(await response.text());
  }));
  const transitions = federation.exportChain().configurations.filter(({ change }) => Object.keys(change.parameters).some((name) => name.startsWith("erasure_policy.")));
  return Math.max(0, ...transitions.map(({ certificate }) => certificate.checkpoint.log_size).filter((position) => position <= logSize));
}

function encodeAction({ kind, event: { body } }: EventEntry): string | null {
  const action = body === null ? undefined : parseAction(kind, hexToBytes(body));
  return action ? JSON.stringify(action) : null;
}

function applyEntry(database: Database, entry: Entry): void {
  // Servers withhold a body from the order's approval on, so the forum does not wait for its enactment.
  const order = decodeOrder(entry);
  for (const { position, id } of order?.targets ?? []) {
    database.prepare("INSERT INTO orders VALUES (?, ?, ?, ?)").run(position, id, entry.position, order!.stage);
    database.prepare("UPDATE events SET action = NULL WHERE position = ? AND id = ?").run(position, id);
  }
  // Rejected events have positions too.
  if (entry.kind === "day_end" || entry.verdict !== "accepted") return;
  database.prepare("INSERT INTO events VALUES (?, ?, ?, ?, ?)").run(entry.position, entry.id, entry.day, entry.event.account, encodeAction(entry));
}
