# dashboard/01: an open lookup was never read again or dimmed

**Found by** an independent test of the dashboard, by a model. It showed an old age and old privileges at full contrast.

**Cause.** The lookup ran once for each change of the URL's fragment, outside the pollers.

**Fix.** The lookup is a poller, and dims like the panels. A link to the open query reads it again. Only thousands separators are removed from a query. An event's lookup no longer needs `/v1/accounts`. The entries table waits while a link is pressed, and keeps the row with the keyboard focus.

**Tests.** In `dashboard.test.ts`: "dashboard repeats an open lookup, dims it, and keeps the focus in the entries". No test covers the pressed link, the link to the open query, or the state `halted`.

**Rerun.** The case has no script.

**Cost.** One or two more requests a second while a lookup is open.
