# fix-113: after a pause, a server briefly serves an erased body

Open. Found by an independent test by a model.

- **How it shows:** a member and a mirror are paused, an order is approved, and they continue 70 s later. The member serves the body for about 0.1 s and the mirror for 1 s, in replies that are not `current`.
- **Cause:** a read waits for the first contact only after a start. After a pause the server counts as isolated until its download begins.
- **Not tried yet:** starting that wait again whenever the process notices a pause.
- **Test:** none, because it needs a real pause of over 60 s.
