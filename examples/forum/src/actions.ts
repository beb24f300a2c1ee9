// The forum's event bodies. The federation orders any bytes, so every reader validates them itself.

import type { EventKind } from "rampart-client";
import * as z from "zod/mini";

const ID = z.string().check(z.regex(/^[0-9a-f]{64}$/));
const defineText = (minLength: number, maxLength: number) =>
  z.string().check(
    // The first line keeps its indentation. SQLite would end the text at a NUL.
    z.overwrite((text) => text.trimEnd().replace(/^\s*\n/, "").replaceAll("\0", "\uFFFD")),
    z.minLength(minLength, "is empty"),
    z.maxLength(maxLength, { error: ({ input }) => `has ${[...(input as string)].length} characters; the limit is ${maxLength}` }),
  );

/** `community` and `target` are event IDs, which a rollback cannot reassign as it does positions. The target of a ban is an account key. */
export const ACTION = z.discriminatedUnion("type", [
  z.object({ type: z.literal("registration"), title: defineText(1, 32) }),
  z.object({ type: z.literal("profile"), title: defineText(1, 32), text: defineText(0, 500) }),
  z.object({ type: z.literal("community"), title: defineText(1, 60), text: defineText(0, 500) }),
  z.object({ type: z.literal("thread"), community: ID, title: defineText(1, 200), text: defineText(0, 4000) }),
  z.object({ type: z.literal("reply"), community: ID, target: ID, text: defineText(1, 4000) }),
  z.object({ type: z.literal("vote"), community: ID, target: ID, value: z.literal([-1, 0, 1]) }),
  z.object({ type: z.literal("removal"), community: ID, target: ID }),
  z.object({ type: z.literal("ban"), community: ID, target: ID, value: z.literal([0, 1]) }),
]);

export type Action = z.infer<typeof ACTION>;

/** The federation gates each kind by the account's age. Without this check, a new account could post in a `vote`. */
export const EVENT_KINDS: Record<Action["type"], EventKind> = {
  registration: "registration",
  profile: "post",
  community: "post",
  thread: "post",
  reply: "post",
  vote: "vote",
  removal: "moderation",
  ban: "moderation",
};

/** Returns the action in a body, or undefined if the body is invalid or belongs to another application. */
export function parseAction(kind: EventKind, body: Uint8Array): Action | undefined {
  try {
    const action = ACTION.parse(JSON.parse(new TextDecoder().decode(body)));
    return EVENT_KINDS[action.type] === kind ? action : undefined;
  } catch {
    return undefined;
  }
}
