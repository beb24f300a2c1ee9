# dashboard-02: an order read as a local erasure, and warnings had only an index

- **Found by:** a model that used release 0.4.0 in a browser.
- **Symptom:** a body that an order had erased was "withheld by this server". After a removal, "Disconnected: 2" meant the server named `server-3`.
- **Cause:** pages do not say why an entry is a stub. Messages had the index alone, which a removal shifts.
- **Fix:** the dashboard requests the inclusion proof of each accepted stub, which has its order, and says that the reason is unknown if that fails. The dashboard and all causes give each member's name after its index.
- **Test:** `dashboard names the order of a body, and shows no order as a rejection`, `dashboard follows a live server and keeps markup as text`, and `frozen_peers_end_the_quorum_until_they_resume`.
- **Cost:** one request a second for each displayed stub of an accepted event.
