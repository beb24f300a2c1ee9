# forum-02: text was cut or lost

- **Found by:** a model that used release 0.4.0 in a browser.
- **Symptom:** a paste of 5,000 characters was published without its end. A vote deleted the draft. A banned user read "Saved", and the text was gone. Also found while fixing: a NUL ended the displayed text, and the first line lost its indentation.
- **Cause:** `maxlength` cuts a paste silently. Each action reloaded the page. The browser took the federation's receipt for the forum's acceptance. The SQLite binding reads strings up to a NUL.
- **Fix:** the inputs have no `maxlength`, and the error names the length and the limit. Each input event stores a draft, which one tab owns through a Web Lock, so two tabs keep separate drafts and a closed tab's draft returns. `GET /events/ID` says what the replica has made of an event, and the draft is deleted only if it has an effect. A closed form is still shown while it has text. A NUL becomes U+FFFD.
- **Rejected:** one shared draft for each form, in which two tabs overwrite each other, and `sessionStorage`, which ends with the tab.
- **Test:** the three `forum-02` cases of `examples/forum/test/drafts.test.ts`.
- **Cost:** about 130 lines in the example.
