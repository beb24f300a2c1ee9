# fixtest1-04: a frozen first server left a large event only a third of the timeout

Found by an independent test of the fixes, by a model: `submit --event` with 16,000 B failed on every retry at 3,600 B/s. It was a regression from client3-04.

**Cause.** The first server has two thirds of the command's 15 s, and only signing polled the servers beforehand.

**Fix.** The command also polls before it sends a large signed event, and so starts with a server that replies.

**Failed.** Half of the timeout for the first server: this case still failed, and that of client3-04 fell to 2 of 4.

**Test.** `client_faults::submit_sends_a_large_signed_event_to_a_responsive_server_first`.

**Cost.** One round trip, or up to 3 s beside a frozen server. A liar that answers the poll still takes two thirds of the timeout.
