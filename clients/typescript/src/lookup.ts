// DNS lookups on Node.js. The process runs only two at a time and can cancel none, so a name that times out delays all others.

import type { LookupOptions } from "node:dns";
import type { LookupFunction } from "node:net";
import { nodeProcess } from "./bytes.js";

/** The time after which the callers of an open lookup get the name's last addresses. */
const STALE_RESULT_DELAY_MS = 250;

type LookupResult = Parameters<Parameters<LookupFunction>[2]>;

const nodeDns = nodeProcess?.getBuiltinModule?.("node:dns");
const openLookups = new Map<string, Promise<LookupResult>>();
const lastResults = new Map<string, LookupResult>();

/** Resolves to the arguments of a callback of `dns.lookup`. Concurrent calls for one name share a lookup. */
export function lookUpHost(hostname: string, options: LookupOptions): Promise<LookupResult> {
  const key = JSON.stringify([hostname, options]);
  const openLookup = openLookups.get(key);
  if (openLookup) return openLookup;
  const lookup = new Promise<LookupResult>((resolve) => {
    const lastResult = lastResults.get(key);
    const timer = lastResult && setTimeout(() => resolve(lastResult), STALE_RESULT_DELAY_MS);
    void callResolver(hostname, options).then((result) => {
      const [error] = result;
      if (!error) lastResults.set(key, result);
      else if (error.code === "ENOTFOUND") lastResults.delete(key);
      openLookups.delete(key);
      clearTimeout(timer);
      resolve(result);
    });
  });
  openLookups.set(key, lookup);
  return lookup;
}

function callResolver(hostname: string, options: LookupOptions): Promise<LookupResult> {
  const lookup = new Promise<LookupResult>((resolve) => nodeDns!.lookup(hostname, options, (...result) => resolve(result)));
  return lookup.catch((error: unknown) => [error as Error, []]);
}
