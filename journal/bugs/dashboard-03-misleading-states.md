# dashboard-03: no warning before commits stop, and misleading states

- **Found by:** a model that used release 0.4.0 in a browser.
- **Symptom:** with `f` members absent, only a grey line said "further failures tolerated: 0". A removed server was `catching_up`. The verdicts `approved` and `enacted` were red.
- **Cause:** the cause `quorum_margin_low` waits a minute and did not state the effect. The label has no state for a former member. Every verdict but `accepted` counted as a rejection.
- **Fix:** the dashboard warns as soon as `fault_margin` is 0, and the cause states the effect too. It shows the role of a former member as its state. The label is unchanged, because clients decode a fixed set of states.
- **Test:** the dashboard tests of dashboard-02, and `dashboard shows a removed server as removed`.
- **Cost:** none.
