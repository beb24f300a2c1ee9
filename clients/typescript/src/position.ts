// The end of the log, found without trusting any one server.

import { ApiError } from "./errors.js";
import type { Federation } from "./federation.js";
import { CERTIFICATE, type Certificate } from "./formats.js";
import { parseReply, REPLY_TIMEOUT_MS, sendRequest } from "./http.js";
import { TimeSlicer } from "./steps.js";

/** The time that further servers get after the first reply of a `current` server. */
const FURTHER_REPLY_TIMEOUT_MS = 1000;

/**
 * Returns the highest position that a server proves with a certificate, and the servers that replied as `current`.
 * No server can raise the position, and `f + 1` replies of `current` servers include a recent one.
 */
export async function fetchCertifiedPosition(federation: Federation, urls: string[]) {
  const controller = new AbortController();
  const currentUrls: string[] = [];
  const errors: unknown[] = [];
  let position: number | undefined;
  let hasPreferredReplied = false;
  let timer: ReturnType<typeof setTimeout> | undefined;
  // Updates run one at a time: verification takes tens of milliseconds, and a certificate that is no higher needs none.
  let lastUpdate = Promise.resolve();
  const raisePosition = async (certificate?: Certificate) => {
    const logSize = certificate?.checkpoint.log_size ?? 0;
    if (logSize <= (position ?? -1)) return;
    if (certificate) await new TimeSlicer().runSteps(federation.verifyCertificateInSteps(certificate));
    position = logSize;
  };
  const askServer = async (url: string) => {
    try {
      const { certificate, isCurrent } = await fetchCheckpoint(url, controller.signal);
      lastUpdate = Promise.allSettled([lastUpdate]).then(() => raisePosition(certificate));
      await lastUpdate;
      if (isCurrent) {
        currentUrls.push(url);
        timer ??= setTimeout(() => controller.abort(), FURTHER_REPLY_TIMEOUT_MS);
      }
    } catch (error) {
      errors.push(error);
    }
    hasPreferredReplied ||= url === urls[0];
    if (hasPreferredReplied && currentUrls.length > federation.maxFaultyCount) controller.abort();
  };
  await Promise.all(urls.map(askServer));
  clearTimeout(timer);
  if (position === undefined) {
    throw new AggregateError(errors, `no server gave a certificate of this federation: ${String(errors[0])}`);
  }
  return { position, currentUrls };
}

/** Returns a server's unverified certificate, which it lacks before the first commit. */
async function fetchCheckpoint(url: string, signal: AbortSignal): Promise<{ certificate?: Certificate; isCurrent: boolean }> {
  try {
    const { body, isCurrent } = await sendRequest(`${url}/v1/checkpoint`, REPLY_TIMEOUT_MS, { signal });
    return { certificate: CERTIFICATE.parse(parseReply(body).certificate, "certificate"), isCurrent };
  } catch (error) {
    if (error instanceof ApiError && error.code === "not_found") return { isCurrent: false };
    throw error;
  }
}
