// The pages. The `html` tag escapes every value, so users' text stays text.

import { html } from "hono/html";
import type { Action } from "./actions.js";

export type Html = ReturnType<typeof html>;
export type Profile = { account: string; title?: string | null; text?: string | null };
export type Community = Profile & { id: string; moderator: Profile; bannedProfiles: Profile[]; viewer: string };
export type Post = Profile & {
  type: "thread" | "reply";
  id: string;
  day: number;
  community: string;
  target: string | null;
  author: string | null;
  score: number;
  ownVote: number | null;
  replyCount: number;
};
/** One page of a list. `parameter` is the query parameter that selects it. */
export type Listing<T> = { rows: T[]; parameter: string; page: number; hasNextPage: boolean };
type Posts = Listing<Post>;

export const formatPostUrl = ({ id, community, target }: Post) => `/communities/${community}/${target ? `${target}?reply=${id}#${id}` : id}`;

/** The browser merges the form's inputs into `action`, and signs the result. They have no `maxlength`, which would cut pasted text. */
const renderForm = (action: Partial<Action>, content: Html) => html`<form data-action="${JSON.stringify(action)}" autocomplete="off">${content}</form>`;
const renderButton = (action: Action, label: string) => renderForm(action, html`<button class="link">${label}</button>`);
const renderInput = (label: string, value?: string | null) =>
  html`<input name="title" aria-label="${label}" placeholder="${label}" value="${value}" dir="auto" required>`;
const renderTextArea = (label: string, value?: string | null) =>
  html`<textarea name="text" aria-label="${label}" placeholder="${label}" dir="auto">${value}</textarea>`;

/** Names are not unique, so each has the start of its key. */
const renderAccount = ({ account, title }: Profile) => html`<a class="account" href="/accounts/${account}"><bdi>${title}</bdi> <code>${account.slice(0, 8)}</code></a>`;

const isBanned = (community: Community, account: string) => community.bannedProfiles.some((profile) => profile.account === account);

function renderPost(post: Post, viewer: string, scope?: Community): Html {
  const { id, account, community } = post;
  const renderVote = (value: -1 | 1, label: string, symbol: string) => {
    const isPressed = post.ownVote === value;
    const button = html`<button aria-label="${label}" aria-pressed="${String(isPressed)}" ${viewer ? "" : "disabled"}>${symbol}</button>`;
    return renderForm({ type: "vote", community, target: id, value: isPressed ? 0 : value }, button);
  };
  const [url, isModerator] = [formatPostUrl(post), scope?.account === viewer];
  return html`<article class="card post" id="${id}">
    <div class="votes">${renderVote(1, "Upvote", "▲")}<b class="score">${post.score}</b>${renderVote(-1, "Downvote", "▼")}</div>
    <div>
      ${post.title && html`<h3 dir="auto"><a href="${url}">${post.title}</a></h3>`}
      ${post.text && html`<p dir="auto">${post.text}</p>`}
      <footer>
        ${renderAccount({ account, title: post.author })}<span>Day ${post.day}</span>
        ${post.type === "thread" ? html`<a href="${url}">${post.replyCount} ${post.replyCount === 1 ? "reply" : "replies"}</a>` : !scope && html`<a href="${url}">Thread</a>`}
        ${isModerator && renderButton({ type: "removal", community, target: id }, "Remove")}
        ${isModerator && account !== viewer && !isBanned(scope!, account) && renderButton({ type: "ban", community, target: account, value: 1 }, "Ban")}
      </footer>
    </div>
  </article>`;
}

function renderPageLinks({ parameter, page, hasNextPage }: Listing<unknown>): Html {
  return html`<nav>${page > 0 && html`<a href="?${parameter}=${page - 1}">Previous page</a>`}${hasNextPage && html`<a href="?${parameter}=${page + 1}">Next page</a>`}</nav>`;
}

function renderPosts(posts: Posts, viewer: string, scope?: Community): Html {
  return html`${posts.rows.length === 0 ? html`<p class="empty">No posts.</p>` : posts.rows.map((post) => renderPost(post, viewer, scope))}${renderPageLinks(posts)}`;
}

/** The style sheet shows a closed form only while it has a draft, which the user can then copy. */
function renderComposer(community: Community, form: Html, isRemoved = false): Html {
  const notice = !community.viewer ? "Register to post and vote." : isBanned(community, community.viewer) && "You are banned from this community.";
  return html`${notice && html`<p class="notice">${notice}</p>`}<div class="card ${(notice || isRemoved) && "closed"}">${form}</div>`;
}

function renderSidebar({ id, account, title, text, moderator, bannedProfiles, viewer }: Community): Html {
  const renderBan = (profile: Profile) =>
    html`<li>${renderAccount(profile)}${account === viewer && renderButton({ type: "ban", community: id, target: profile.account, value: 0 }, "Lift ban")}</li>`;
  return html`<aside class="card">
    <h2 dir="auto"><a href="/communities/${id}">${title ?? "Erased community"}</a></h2>
    <p dir="auto">${text}</p>
    <h4>Moderator</h4>${renderAccount(moderator)}
    ${bannedProfiles.length > 0 && html`<h4>Banned</h4><ul>${bannedProfiles.map(renderBan)}</ul>`}
  </aside>`;
}

export function renderHome(communities: Listing<Community>, threads: Posts, viewer: string): Html {
  const form = renderForm({ type: "community" }, html`${renderInput("Community name")}${renderTextArea("Description")}<button>Create community</button>`);
  return html`<section><h1>Latest threads</h1>${renderPosts(threads, viewer)}</section>
    <aside class="card">
      <h2>Communities</h2>
      <ul>${communities.rows.map(({ id, title }) => html`<li dir="auto"><a href="/communities/${id}">${title}</a></li>`)}</ul>
      ${renderPageLinks(communities)}
      ${viewer ? form : html`<p>Register to create one.</p>`}
    </aside>`;
}

export function renderCommunity(community: Community, threads: Posts): Html {
  const form = renderForm({ type: "thread", community: community.id }, html`${renderInput("Title")}${renderTextArea("Text")}<button>Post</button>`);
  return html`<section><h1>Top threads</h1>${renderPosts(threads, community.viewer, community)}${renderComposer(community, form)}</section>${renderSidebar(community)}`;
}

export function renderThread(community: Community, threadId: string, thread: Post | undefined, replies: Posts): Html {
  const form = renderForm({ type: "reply", community: community.id, target: threadId }, html`${renderTextArea("Your reply")}<button>Reply</button>`);
  return html`<section>
      <h1>Thread</h1>
      ${thread ? renderPost(thread, community.viewer, community) : html`<p class="notice">This thread is removed, erased or unknown.</p>`}
      <div class="replies">${renderPosts(replies, community.viewer, community)}${renderComposer(community, form, !thread)}</div>
    </section>${renderSidebar(community)}`;
}

export function renderProfile({ account, title, text }: Profile, posts: Posts, viewer: string): Html {
  const form = renderForm({ type: "profile" }, html`${renderInput("Display name", title)}${renderTextArea("About you", text)}<button>Save profile</button>`);
  return html`<section><h1>Posts</h1>${renderPosts(posts, viewer)}</section>
    <aside class="card"><h2 dir="auto">${title ?? "Anonymous"}</h2><p dir="auto">${text}</p><code>${account}</code>${account === viewer && form}</aside>`;
}

export const renderNotFound = () => html`<p class="notice">This page does not exist.</p>`;

export function renderLayout(viewer: Profile | undefined, position: number, content: Html): Html {
  return html`<!doctype html>
    <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <title>Rampart Forum</title>
      <link rel="stylesheet" href="/public/style.css">
      <script type="module" src="/public/browser.js"></script>
      <header>
        <a class="brand" href="/">Rampart Forum</a>
        ${viewer ? renderAccount(viewer) : renderForm({ type: "registration" }, html`${renderInput("Your name")}<button>Register</button>`)}
      </header>
      <main>${content}</main>
      <output role="status"></output>
      <footer>Verified up to position ${position}</footer>
    </html>`;
}
