# ops2-04: the installation steps made a new home a copy

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** three of four founders moved their homes to another file system, and did not commit without the fourth.
- **Cause:** such a move is a copy followed by a deletion, and only the operator knows that the original is gone.
- **Fix:** the steps in `docs/operations.md` delete the stamps before the move. The program is unchanged.
- **Test:** none of its own. `lost_disks::start_on_old_copies` starts three of four servers after that deletion.
