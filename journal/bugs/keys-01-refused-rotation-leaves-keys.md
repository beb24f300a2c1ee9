# keys-01: a refused rotation left keys that a later one used

Fixed. A model found it by reading, with the missing advice below.

**How it showed.** A refused `rotate-keys` left `keys/next.json`. A later rotation, perhaps after a theft of the home, switched to those keys. On an excluded server the command failed without naming `--server`.

**Cause.** The command reused any stored keys, so that a repetition changed nothing.

**Fix.** It reuses them only if the log has their request, and deletes them after a refusal. After an unknown outcome they stay until the next command. Errors of the server name `--server`.

**Test.** `member_changes::keys::a_rotation_uses_new_keys_and_a_refused_one_leaves_none`. Its check of the advice uses a server that is down. An excluded one was checked once, with a second process.

**Cost.** None.
