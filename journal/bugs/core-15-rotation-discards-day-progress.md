# core-15: a restart after a rotation discarded the day's progress

Fixed. An independent test by a model found it, and another read that all joiners shared one owner.

**How it showed.** A founder rotated its keys and restarted. The day's clock and chain began again, and `verified_day` fell to 0.

**Cause.** The record named its owner by the index of the first context, which is `NONE` without a founder's first keys.

**Fix.** The owner follows from the member ID: a founder's index in the genesis, or else one of 49,150 other numbers. Mirrors share one. The record keeps its format, and a server still accepts what 0.4.0 would have accepted.

**Tests.** `member_changes::keys::a_founder_that_has_rotated_keeps_the_days_clock_across_a_restart` and `day::progress::tests`.

**Cost.** A mirror, joiner or rotated founder that goes back to 0.4.0 loses the progress once.
