# client-71: pages without a first byte kept dividing a slow link

- **Found by:** a model, when "a feed of the largest entries from 9 servers makes progress at 32 kbit/s" failed in 15 of 16 runs on a busy machine.
- **Symptom:** no entry arrived within 64 KiB.
- **Cause:** after measuring the link, a feed cancelled only the requests that had received a byte. Two or three were still queued, depending on the phase of the timers, and three made the test fail.
- **Fix:** it cancels all other requests.
- **Test:** that test, unchanged.
- **Cost:** a frozen server is asked again at the next hedge.
