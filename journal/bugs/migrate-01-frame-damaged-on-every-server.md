# migrate-01: a migration drops the intact entries of a damaged frame (partly fixed)

- **Found by:** the design of the migration, by a model.
- **Cause:** formats 2 to 4 have one checksum for each frame of about 32 KiB, and no position for an entry. Release 0.3.0 guessed at the rest of a damaged frame, and format 5 has deleted that code.
- **Effect:** none, unless the same frame is damaged on every server.
- **Fix for a damaged payload:** the frame's header and its table of offsets give the positions. The migration keeps each correctly signed event as a record without a header,
  so the ordinary repair of [repair-03](repair-03-headerless-records.md) joins the remains of all servers, and the root confirms them. Four real servers with three flipped bits each in one frame continue.
- **Rejected:** refusing a damaged log by default. One bad sector would keep a server down although its peers can repair it, and a refusal on all servers stops commits too.
  Storing those events as intact records was rejected because no signature covers a day or a verdict.
- **Fix for a destroyed header:** the frames before and after it give its positions and its length, and its entries are then kept in the same way. Test: `destroyed_frame_header_loses_no_entry`, which was expected to fail.
- **Open:** nothing gives the boundary between two adjacent frames without headers, so the second is lost. So is such a frame at either end of a file after the first, and a frame in a payload file in which an event's length is destroyed.
- **Mitigations:** `rampart migrate --check` finds the damage while release 0.3.0 can still repair it. A sole server refuses the migration. The damaged file is archived.
- **Expected failure:** `two_adjacent_destroyed_frame_headers_lose_no_entry`.
