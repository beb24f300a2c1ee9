# ops6-05: a member's own signed plan makes `plan` refuse

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** a planner that copies a member's `plan.bin` and signature beside the exports is told to use a new directory, each time.
- **Decision:** the refusal stays. The command cannot tell such a plan from one that an honest server has signed, and to replace that would cost this server's signature. Step 3 collects only exports, and the message now says so.
- **Test:** `an_abandoned_attempt_and_a_corrupt_file_lose_no_receipt` shows the refusal.
