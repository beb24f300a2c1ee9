# client-82: with a wrong path in the URLs, lookups reported everything as absent

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** with URLs that end in `/v1`, `fetchEvent`, `fetchAccount` and `fetchDay` returned `undefined` without an error.
- **Cause:** an unknown path gets the same labelled 404 as an absent value. A single listed server of another federation counted too, because a client does not poll it.
- **Fix:** an absence counts only from a server that has shown a checkpoint of a known committee, or a status with this federation's ID. A poll usually has that already.
- **Rejected:** another error code for unknown paths. Release 0.4.0 lacks it, and it would not reveal another federation.
- **Test:** `a_url_with_a_wrong_path_reports_no_absence`, and its twin in TypeScript. Mock liars that answered 404 to every path now serve a checkpoint, so that their absences still count.
  One that did not showed that TypeScript reported the last server's error instead of a withheld body, which is fixed too.
- **Cost:** one or two requests before a server's first absence, unless it has answered a poll.
