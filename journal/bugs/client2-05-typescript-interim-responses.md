# client2-05: endless 1xx responses took most of a core on Node.js

**Found by** an independent test of the clients, by a model. One listed liar cost 7.6 s of CPU time in 10 s, and blocked the event loop for 228 ms.

**Cause.** Only body bytes had a limit. `node:http` parses any number of interim responses, empty lines before the status line, and zeros in a chunk size.

**Fix.** A reply has at most 8 interim responses. Its bytes outside the body are at most 128 KiB and a sixteenth of the body.

**Tests.** In `faults.test.ts`: "interim responses and framing bytes have limits".

**Rerun.** 0.5 to 0.6 s of CPU time and blocks of at most 32 ms, as with a silent server.

**Cost.** A large reply fails if a proxy cuts it into chunks of under about 100 bytes on average.
