# lead-02: `--json` printed no object for invalid arguments

- **Found by:** an independent test of the command line, by a model, as a lead.
- **How it showed:** `rampart keygen --json` exited with 2 and an empty standard output, although `--json` promises one object on failure too.
- **Cause:** the argument parser exited by itself.
- **Fix:** the command prints `{"code": "invalid_arguments", "message": ...}` first.
- **Test:** `invalid_arguments_print_one_json_object`.
- **Cost:** none.
