# clients/01: TypeScript timeouts stopped working after a garbage collection

**Found by** an independent test of the clients, by a model. A stalled body hung a call for ever.

**Cause.** With `redirect: "error"`, the `fetch` of Node.js holds its abort listener weakly.

**Fix.** Node.js uses `node:http`, whose request an abort destroys. Browsers use `redirect: "manual"`.

**Tests.** In `faults.test.ts`: "a stalled body times out and can be aborted after a garbage collection".

**Rerun.** Holds: saved after 5.6 s, first entry after 3.3 s.

**Cost.** Node.js applications that configure a proxy or a mock through the dispatcher of `fetch` must now use the global agents of `node:http` and `node:https`.
