# fixtest21-04: `too_many_lost_disks` ended and began beside a peer with longer rounds

- **Found by:** an independent test of the fixes, by a model.
- **How it showed:** up to 21 log lines in 30 s, with one `round_interval_ms` of 300.
- **Cause:** since fixtest18-02, a report expired by the receiver's stall timeout, but was repeated by the sender's.
- **Fix:** it lasts for four of the longer of the two. The sender's is the interval between its last two reports on this link.
- **Test:** `reports_of_lost_disks_last_until_slower_peers_repeat_them`.
- **Cost:** none.
- **Rerun:** the script of the find holds.
