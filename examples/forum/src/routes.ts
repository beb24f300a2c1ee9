// The web server. It has no write path and no secret: browsers sign events and submit them to the federation.

import { fileURLToPath } from "node:url";
import { serveStatic } from "@hono/node-server/serve-static";
import { type Context, Hono } from "hono";
import { getCookie } from "hono/cookie";
import { secureHeaders } from "hono/secure-headers";
import type { Federation } from "rampart-client";
import { type Community, type Html, type Post, type Profile, renderCommunity, renderHome, renderLayout, renderNotFound, renderProfile, renderThread } from "./pages.js";
import { type Database, getFeedState } from "./replica.js";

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

  /** Returns the rows that the query parameter `page` selects, and the number of any next page. */
  function listRows<T>(context: Context, sql: string, ...parameters: string[]) {
    const page = Number(/^\d{1,9}$/.exec(context.req.query("page") ?? "") ?? 0);
    const rows = database.prepare(`${sql} LIMIT ? OFFSET ?`).all(...parameters, PAGE_SIZE + 1, page * PAGE_SIZE) as T[];
    return { rows: rows.slice(0, PAGE_SIZE), nextPage: rows.length > PAGE_SIZE ? page + 1 : undefined };
  }

  const listPosts = (context: Context, condition: string, ...parameters: string[]) =>
    listRows<Post>(context, `${SELECT_POSTS} WHERE ${condition}`, getViewer(context), ...parameters);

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
  app.use(secureHeaders({ contentSecurityPolicy: { defaultSrc: ["'self'"], connectSrc: ["'self'", ...serverUrls.map((url) => new URL(url).origin)] } }));
  app.notFound((context) => sendPage(context, renderNotFound(), 404));
  app.get("/public/*", serveStatic({ root: fileURLToPath(new URL("..", import.meta.url)) }));
  app.get("/federation", (context) => context.json({ genesis: federation.genesis, chain: federation.exportChain(), serverUrls }));
  app.get("/position", (context) => context.json(getFeedState(database).position));

  app.get("/", (context) => {
    const communities = database.prepare("SELECT * FROM events WHERE type = 'community' ORDER BY position DESC LIMIT ?").all(PAGE_SIZE) as Community[];
    return sendPage(context, renderHome(communities, listPosts(context, "type = 'thread' ORDER BY position DESC"), getViewer(context)));
  });

  app.get("/communities/:community", (context) => {
    const community = getCommunity(context);
    if (!community) return context.notFound();
    return sendPage(context, renderCommunity(community, listPosts(context, "type = 'thread' AND community = ? ORDER BY score DESC, position DESC", community.id)));
  });

  app.get("/communities/:community/:thread", (context) => {
    const [community, threadId] = [getCommunity(context), context.req.param("thread")];
    if (!community) return context.notFound();
    const thread = getRow<Post>(`${SELECT_POSTS} WHERE type = 'thread' AND community = ? AND id = ?`, community.viewer, community.id, threadId);
    const replies = listPosts(context, "type = 'reply' AND community = ? AND target = ? ORDER BY position", community.id, threadId);
    return sendPage(context, renderThread(community, thread, replies), thread ? 200 : 404);
  });

  app.get("/accounts/:account{[0-9a-f]{64}}", (context) => {
    const account = context.req.param("account");
    return sendPage(context, renderProfile(getProfile(account), listPosts(context, "account = ? ORDER BY position DESC", account), getViewer(context)));
  });
  return app;
}
