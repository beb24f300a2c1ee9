# docs7-01: `resume --help` and the manual number the steps differently

- **Found by** an independent review of the manual, by a model.
- **Effect:** "step 1" was the download in the manual, and the export in the help, which did not mention the download.
- **Fix:** the help uses the manual's numbers. It changes only text, and has no test.
