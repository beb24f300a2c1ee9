// Materializes the verified feed into SQLite, exactly once.

import { readFileSync } from "node:fs";
import { DatabaseSync, enhance } from "@photostructure/sqlite";
import { type Client, decodeOrder, type Entry, type FeedPage, hexToBytes, RollbackError } from "rampart-client";
import { parseAction } from "./actions.js";

export type Database = ReturnType<typeof openDatabase>;

export function openDatabase(path: string) {
  const database = enhance(new DatabaseSync(path));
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
  const clearLog = database.transaction(() => database.exec("DELETE FROM events; UPDATE feed SET position = 0, cursor = NULL"));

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
    }
  }
}

function applyEntry(database: Database, entry: Entry): void {
  // Servers withhold a body from the order's approval on, so the forum does not wait for its enactment.
  for (const { position, id } of decodeOrder(entry)?.targets ?? []) {
    database.prepare("UPDATE events SET action = NULL WHERE position = ? AND id = ?").run(position, id);
  }
  // Rejected events have positions too.
  if (entry.kind === "day_end" || entry.verdict !== "accepted") return;
  const { account, body } = entry.event;
  const action = body === null ? undefined : parseAction(entry.kind, hexToBytes(body));
  database.prepare("INSERT INTO events VALUES (?, ?, ?, ?, ?)").run(entry.position, entry.id, entry.day, account, action ? JSON.stringify(action) : null);
}
