# client-02: idle long polls shrank the pages of distant feeds

**Found by** an independent test of the clients, by a model.

**Symptom.** Beside 40 waiting followers, a feed with a round trip of 200 ms stayed 5 s behind.

**Cause.** The page size was divided by all requests of the class, also those that only wait.

**Fix.** It is divided by the requests that are reading or sending a page.

**Tests.** `waiting_long_polls_do_not_shorten_a_page_and_its_last_entry_fits_the_limit`. In the case the median delays are now 0.8 and 0.3 s.

**Cost.** Not measured.
