# journal-12: liars' announcements activated a version

- **Found by:** a review of the membership, by a model.
- **How it showed:** with 19 of 20 announcements the policy voted for a version. If six of those are liars that then fall silent, the twentieth member halts as the seventh fault, and commits stop.
- **Cause:** the default of `vote_version_percent` was 90. Any member that halts at the activation is a fault on top of the `f` that may be hidden among the others.
- **Fix:** the default is 100, and members that the server has missed for a day do not count. They are among the `f` already, so one absent member blocks nothing, which was the reason for 90.
- **Rejected on paper:** a threshold of `q + f` announcements, which is all members. A longer delay does not expose a liar either.
- **Test:** `a_version_gets_a_vote_only_once_no_running_member_would_halt`.
- **Cost:** one running member without the version, honest or not, keeps the policies from voting. The operators then remove it, vote by hand or lower the setting, and accept that risk. A member that goes back to the earlier program in the last commits before the activation still counts toward `f`.
