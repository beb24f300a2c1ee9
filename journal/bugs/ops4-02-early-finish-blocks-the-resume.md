# ops4-02: the advice of `resume sign` blocked the resume

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** `sign` told a lagging server to run `finish`, which succeeded. The server could then never sign, and the others' `finish` waited for its signature.
- **Cause:** a regression of [fixtest7-03](fixtest7-03-second-loss-keeps-the-id.md), which made that signature necessary and changed neither the advice nor this server's own `finish`.
- **Fix:** while at most `f` intact servers have signed, `finish` refuses on a server that has exported and not signed, and `sign` does not recommend it.
- **Failed attempt:** refusing without an export too, which stopped a server that had missed the resume (`a_fork_halts_both_sides_until_operators_resume_one`).
- **Test:** `a_server_whose_signature_the_others_need_does_not_finish_before_it_has_signed`.
- **The first case, rerun:** the early `finish` is refused, and the server can still sign.
- **Follow-up:** [fixtest10-02](fixtest10-02-early-finish-without-an-export.md) covers a server without an export.
- **Cost:** see that fix.
