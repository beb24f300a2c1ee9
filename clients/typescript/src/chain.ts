// Follows the servers' chains of configurations, also across a resume that voids transitions.

import type { Transition } from "./configuration.js";
import { getEpoch } from "./continuity.js";
import { hasReason, requireCondition, VerificationError } from "./errors.js";
import { type Federation, parseTransitions } from "./federation.js";
import type { Certificate } from "./formats.js";
import { MAX_LARGE_JSON_BYTES, parseReply } from "./http.js";
import { CHAIN_IMPORT_INTERVAL_MS } from "./policy.js";
import type { ServerList } from "./servers.js";
import { type Steps, timeSlicer } from "./steps.js";

const createVoidError = (number: number) => new VerificationError("superseded", `a resume has voided the transition to configuration ${number}`);

/** Returns the error that `steps` throw, if any. */
function* catchError(steps: Steps<unknown>): Steps<Error | undefined> {
  try {
    return void (yield* steps);
  } catch (error) {
    return error as Error;
  }
}

function* addTransitions(chain: Federation, transitions: Transition[]): Steps<void> {
  for (const transition of transitions) yield* chain.addTransitionInSteps(transition);
}

/** Finds the whole objects in the arrays of a JSON object that is still arriving. Only the parse of the whole reply reports malformed JSON. */
export class ElementScanner {
  private offset = 0;
  private elementOffset = 0;
  private depth = 0;
  private isInString = false;

  /** Returns the text of each element that has become complete in `body`, which is the reply so far. */
  readElements(body: Uint8Array): string[] {
    const texts = [];
    for (; this.offset < body.length; this.offset++) {
      const character = String.fromCharCode(body[this.offset]!);
      if (character === '"') this.isInString = !this.isInString;
      else if (this.isInString) this.offset += Number(character === "\\");
      else if ("[{".includes(character) && ++this.depth === 3) this.elementOffset = this.offset;
      else if ("]}".includes(character) && --this.depth === 2) texts.push(new TextDecoder().decode(body.subarray(this.elementOffset, this.offset + 1)));
    }
    return texts;
  }
}

export class ChainFollower {
  /** If `f + 1` listed servers have left a transition without proof: its position, and one's certificate. */
  unprovenRollback?: { position: number; certificate: Certificate };
  /** The number of transitions that have arrived. One that fails its verification ends its download. */
  receivedCount = 0;
  /** The last unverified certificate of each server, by its URL. */
  private readonly serverCertificates = new Map<string, Certificate>();
  private maxVerifiedNumber = 0;

  constructor(
    private readonly federation: Federation,
    private readonly servers: ServerList,
  ) {}

  /** Records the unverified latest certificate of a server, and removes the transitions that it voids. */
  async recordServerCertificate(url: string, certificate: Certificate): Promise<void> {
    this.serverCertificates.set(url, certificate);
    if (this.federation.findContradictedNumber(certificate) !== undefined) await timeSlicer.runSteps(this.importTransitions([]));
  }

  /** Returns a value that changes with each new verified transition, also before an import has ended. */
  getProgress(): string {
    return `${this.federation.configurationNumber}/${this.maxVerifiedNumber}`;
  }

  /** Returns whether a server has last shown retired signers, or an epoch before `knownEpoch`. */
  hasOutdatedCertificate(url: string, knownEpoch: number): boolean {
    const checkpoint = this.serverCertificates.get(url)?.checkpoint;
    return checkpoint !== undefined && (getEpoch(checkpoint) < knownEpoch || !this.federation.isCurrentCheckpoint(checkpoint));
  }

  /** Imports the transitions of one server that follow configuration `number`. Those of a slow reply are imported as they arrive, so they outlast its cancellation, and prove its progress. */
  async downloadChain(url: string, number: number, signal: AbortSignal): Promise<void> {
    let pendingTransitions: Transition[] = [];
    const importPart = async (transitions: Transition[], isLastPart: boolean) => {
      if (transitions.length === 0 && !isLastPart) return;
      for (const { change } of transitions) requireCondition(change.number === ++number, "configuration_number", `expected the transition to configuration ${number}`);
      pendingTransitions = pendingTransitions.concat(transitions);
      this.receivedCount += transitions.length;
      // Without `signal`, so that a long chain is not verified anew for each request.
      const error = pendingTransitions.length > 0 && (await timeSlicer.runSteps(this.importTransitions(pendingTransitions)));
      if (!error) pendingTransitions = [];
      // The next part may retire the keys that seem to void these transitions.
      else if (isLastPart || !hasReason(error, "superseded")) throw error;
    };
    for (let isLastPage = false; !isLastPage; ) {
      const [firstNumber, scanner] = [number, new ElementScanner()];
      let [imports, importTime] = [Promise.resolve(), performance.now()];
      const onBodyProgress = (body: Uint8Array) => {
        if (performance.now() - importTime < CHAIN_IMPORT_INTERVAL_MS) return;
        const texts = scanner.readElements(body);
        if (texts.length === 0) return;
        importTime = performance.now();
        imports = imports.then(() => importPart(parseTransitions(JSON.parse(`{"configurations":[${texts.join()}]}`)), false));
        // The end of the request reports a failed import.
        imports.catch(() => undefined);
      };
      const request = this.servers.sendRequest(url, `/v1/configurations?after=${number}`, { signal, maxBytes: MAX_LARGE_JSON_BYTES, onBodyProgress });
      const reply = parseReply((await request.finally(() => imports)).body);
      const transitions = parseTransitions(reply);
      isLastPage = transitions.length === 0 || !(firstNumber + transitions.length < Number(reply.configuration_number));
      await importPart(transitions.slice(number - firstNumber), isLastPage);
    }
  }

  /** Adds `transitions`, except those that a resume is proven to have voided. Returns the error of the first one that is not added. */
  private *importTransitions(transitions: Transition[]): Steps<Error | undefined> {
    const { federation } = this;
    const knownConfiguration = federation.findConfiguration();
    const merged = yield* this.mergeTransitions(transitions);
    const voidNumber = yield* this.findVoidNumber(merged.chain);
    // Another import has ended meanwhile.
    if (federation.findConfiguration() !== knownConfiguration) return yield* this.importTransitions(transitions);
    federation.adoptChain(merged.chain.copyChain(voidNumber && voidNumber - 1));
    return merged.error ?? (voidNumber === undefined ? undefined : createVoidError(voidNumber));
  }

  /** Returns the known chain with `transitions`. Of two branches it keeps the one that has voided the other. */
  private *mergeTransitions(transitions: Transition[]): Steps<{ chain: Federation; error?: Error }> {
    const chain = this.federation.copyChain();
    for (const [index, transition] of transitions.entries()) {
      const error = yield* catchError(chain.addTransitionInSteps(transition));
      if (!error) {
        this.maxVerifiedNumber = Math.max(this.maxVerifiedNumber, transition.change.number);
        continue;
      }
      if (!hasReason(error, "conflict")) return { chain, error };
      const commonNumber = transition.change.number - 1;
      const [knownChain, branch] = [chain.copyChain(), chain.copyChain(commonNumber)];
      const branchError = yield* catchError(addTransitions(branch, transitions.slice(index)));
      if ((yield* knownChain.verifyRollbackInSteps(commonNumber, transition.certificate)) === "proven") return { chain: branch, error: branchError };
      const isVoid = (yield* branch.verifyRollbackInSteps(commonNumber, knownChain.getTransition(commonNumber + 1)!.certificate)) === "proven";
      if (!isVoid) throw this.federation.recordConflict(commonNumber + 1);
      return { chain: knownChain, error: createVoidError(commonNumber + 1) };
    }
    return { chain };
  }

  /** Returns the first configuration of `chain` that the servers' certificates prove to be void. Throws if `f + 1` servers only claim that. */
  private *findVoidNumber(chain: Federation): Steps<number | undefined> {
    const certificates = [...this.serverCertificates.values()];
    const claims: { number: number; certificate: Certificate; isProven: boolean }[] = [];
    for (const certificate of certificates) {
      const number = chain.findContradictedNumber(certificate);
      const result = number !== undefined && (yield* chain.verifyRollbackInSteps(number - 1, certificate));
      if (result && !(yield* this.isReversed(chain, certificate, certificates))) claims.push({ number, certificate, isProven: result === "proven" });
    }
    claims.sort((left, right) => left.number - right.number);
    const provenClaim = claims.find(({ isProven }) => isProven);
    if (provenClaim || claims.length < Math.min(chain.maxFaultyCount + 1, this.servers.urls.length)) return provenClaim?.number;
    // Retired keys could sign the same, so this client must not follow that log either.
    const { number, certificate } = claims.at(-1)!;
    this.unprovenRollback = { position: chain.getTransition(number)!.certificate.checkpoint.log_size, certificate };
    throw this.federation.recordConflict(number);
  }

  /** Returns whether a further resume has returned from the log of `checkpoint` to the one that has `chain`. */
  private *isReversed(chain: Federation, { checkpoint }: Certificate, certificates: Certificate[]): Steps<boolean> {
    for (const other of certificates) {
      const isLater = getEpoch(other.checkpoint) > getEpoch(checkpoint) && other.checkpoint.committee_digest !== checkpoint.committee_digest;
      if (isLater && !(yield* catchError(chain.verifyCertificateInSteps(other)))) return true;
    }
    return false;
  }
}
