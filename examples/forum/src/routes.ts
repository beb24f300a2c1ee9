// The web server. It has no write path and no secret: browsers sign events and submit them to the federation.

import { fileURLToPath } from "node:url";
import { serveStatic } from "@hono/node-server/serve-static";
import { type Context, Hono } from "hono";
import { getCookie } from "hono/cookie";
import { secureHeaders } from "hono/secure-headers";
import type { Federation } from "rampart-client";
import { type Community, formatPostUrl, type Html, type Listing, type Post, type Profile, renderCommunity, renderHome, renderLayout, renderNotFound, renderProfile, renderThread } from "./pages.js";
import { type Database, getFeedState } from "./replica.js";
import type { Effect } from "./submission.js";

const PAGE_SIZE = 50;
/** Its parameter is the viewer's account. */
const SELECT_POSTS = `SELECT *,
  (SELECT value FROM votes WHERE community = listed.community AND target = listed.id AND account = ?) AS ownVote,
  (SELECT count(*) FROM posts WHERE type = 'reply' AND community = listed.community AND target = listed.id) AS replyCount
  FROM posts AS listed`;

export function createApp(database: Database, federation: Federation, serverUrls: string[]): Hono {
  const getRow = <T>(sql: string, ...parameters: string[]) => database.prepare(sql).get(...parameters) as T | undefined;
  const getProfile = (account: string) => getRow<Profile>("SELECT * FROM profiles WHERE account = ?", account) ?? { account };
  /** The cookie has only the public key. It selects the buttons that a page shows, and grants nothing. */
  const getViewer = (context: Context) => getCookie(context, "account") ?? "";

  /** Returns the page of rows that the query parameter `parameter` selects. */
  function listRows<T>(context: Context, sql: string, values: string[], parameter = "page", defaultPage = 0): Listing<T> {
    const page = Number(/^\d{1,9}$/.exec(context.req.query(parameter) ?? "") ?? defaultPage);
    const rows = database.prepare(`${sql} LIMIT ? OFFSET ?`).all(...values, PAGE_SIZE + 1, page * PAGE_SIZE) as T[];
    return { rows: rows.slice(0, PAGE_SIZE), parameter, page, hasNextPage: rows.length > PAGE_SIZE };
  }

  const listPosts = (context: Context, condition: string, values: string[] = [], defaultPage = 0) =>
    listRows<Post>(context, `${SELECT_POSTS} WHERE ${condition}`, [getViewer(context), ...values], "page", defaultPage);

  /** Returns null until the replica has the event. */
  function getEffect(id: string): Effect | null {
    const event = getRow<Omit<Post, "type"> & { type: string | null }>("SELECT * FROM events WHERE id = ?", id);
    if (!event) return null;
    if (event.type === "community") return { url: `/communities/${id}` };
    if (!getRow("SELECT 1 FROM permitted_events WHERE id = ?", id)) {
      const isClosed = event.type === "reply" && getRow("SELECT 1 FROM moderations WHERE type = 'removal' AND community = ? AND target = ?", event.community, event.target!);
      return { error: isClosed ? "the thread is removed" : "you are banned from this community" };
    }
    return event.type === "thread" || event.type === "reply" ? { url: formatPostUrl(event as Post) } : {};
  }

  /** An erased body leaves its row, so the community keeps its threads and its moderator. */
  function getCommunity(context: Context): Community | undefined {
    const community = getRow<Community>("SELECT * FROM events WHERE id = ? AND (type = 'community' OR type IS NULL)", context.req.param("community")!);
    if (!community) return undefined;
    const sql = "SELECT target, value, max(position) FROM moderations WHERE type = 'ban' AND community = ? GROUP BY target HAVING value = 1";
    const bannedProfiles = database.prepare(sql).all(community.id).map(({ target }) => getProfile(target));
    return { ...community, moderator: getProfile(community.account), bannedProfiles, viewer: getViewer(context) };
  }

  function sendPage(context: Context, content: Html, status: 200 | 404 = 200) {
    const viewer = getViewer(context);
    return context.html(renderLayout(viewer ? getProfile(viewer) : undefined, getFeedState(database).position, content), status);
  }

  const app = new Hono();
  app.use(secureHeaders({ contentSecurityPolicy: { defaultSrc: ["'self'"], formAction: ["'none'"], connectSrc: ["'self'", ...serverUrls.map((url) => new URL(url).origin)] } }));
  app.notFound((context) => sendPage(context, renderNotFound(), 404));
  app.get("/public/*", serveStatic({ root: fileURLToPath(new URL("..", import.meta.url)) }));
  app.get("/federation", (context) => context.json({ genesis: federation.genesis, chain: federation.exportChain(), serverUrls }));
  app.get("/position", (context) => context.json(getFeedState(database).position));
  app.get("/events/:id", (context) => context.json(getEffect(context.req.param("id"))));

  app.get("/", (context) => {
    const communities = listRows<Community>(context, "SELECT * FROM events WHERE type = 'community' ORDER BY position DESC", [], "communityPage");
    return sendPage(context, renderHome(communities, listPosts(context, "type = 'thread' ORDER BY position DESC"), getViewer(context)));
  });

  app.get("/communities/:community", (context) => {
    const community = getCommunity(context);
    if (!community) return context.notFound();
    return sendPage(context, renderCommunity(community, listPosts(context, "type = 'thread' AND community = ? ORDER BY score DESC, position DESC", [community.id])));
  });

  app.get("/communities/:community/:thread", (context) => {
    const [community, threadId] = [getCommunity(context), context.req.param("thread")];
    if (!community) return context.notFound();
    const thread = getRow<Post>(`${SELECT_POSTS} WHERE type = 'thread' AND community = ? AND id = ?`, community.viewer, community.id, threadId);
    const [condition, values] = ["type = 'reply' AND community = ? AND target = ?", [community.id, threadId]];
    // The query parameter `reply` selects the page that has this reply.
    const sql = `SELECT count(*) AS replyIndex FROM posts WHERE ${condition} AND position < (SELECT position FROM events WHERE id = ?)`;
    const { replyIndex } = getRow<{ replyIndex: number }>(sql, ...values, context.req.query("reply") ?? "")!;
    const replies = listPosts(context, `${condition} ORDER BY position`, values, Math.floor(replyIndex / PAGE_SIZE));
    return sendPage(context, renderThread(community, threadId, thread, replies), thread ? 200 : 404);
  });

  app.get("/accounts/:account{[0-9a-f]{64}}", (context) => {
    const account = context.req.param("account");
    return sendPage(context, renderProfile(getProfile(account), listPosts(context, "account = ? ORDER BY position DESC", [account]), getViewer(context)));
  });
  return app;
}
