# fix-113: after a pause, a server briefly served an erased body

- **Found by:** an independent test by a model.
- **How it showed:** a member and a mirror were paused, an order was approved, and they continued 70 s later. The member served the body for about 0.1 s and the mirror for 1 s, in replies that were not `current`.
- **Cause:** a read waited for the first contact only after a start. After a pause the server counted as isolated until its download began.
- **Fix:** the API reads the clock twice a second and at each unconfirmed read. A gap of 5 s starts that wait again. The clock also counts a suspension of the machine.
- **Rejected on paper:** starting the wait at each new link. An isolated server has served the body up to that moment, and one unstable link would delay all its reads.
- **Test:** `a_paused_server_or_mirror_serves_no_body_before_it_has_the_orders_of_its_pause`. It pauses servers whose logs are unconfirmed already, and so needs 6 s and not 60.
- **Cost:** after a pause, a server that reaches no peer delays reads for up to 10 s, or 2 s without a policy.
