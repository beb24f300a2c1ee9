# clients/12: one compressed reply took a core of a TypeScript application

**Found by** an independent test of the clients, by a model. The decoding continued after the timeout.

**Cause.** The `fetch` of Node.js decodes up to five encodings, and an abort does not end the decoders.

**Fix.** Node.js uses `node:http`, which decodes nothing.

**Tests.** In `faults.test.ts`: "replies are not decompressed or redirected, and JSON has a small limit".

**Rerun.** Holds: the call returns, and the process uses 0% of a core.

**Cost.** Replies are not compressed on Node.js. Node.js applications that configure a proxy or a mock through the dispatcher of `fetch` must now use the global agents of `node:http` and `node:https`.
