-- Only `events`, `orders` and `feed` are stored. The forum's rules are views, so erasing a body gives the same
-- result as replaying a log that has only its stub.

PRAGMA journal_mode = WAL;
PRAGMA secure_delete = ON;

-- One row: the feed's cursor, and the verified chain of the federation's members.
CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY CHECK (id = 1), position INTEGER, cursor TEXT, chain TEXT);

-- The accepted events. `action` is NULL if the body is erased, withheld or invalid.
CREATE TABLE IF NOT EXISTS events (
  position INTEGER PRIMARY KEY,
  id TEXT NOT NULL UNIQUE,
  day INTEGER NOT NULL,
  account TEXT NOT NULL,
  action TEXT,
  type AS (action ->> 'type'),
  community AS (action ->> 'community'),
  target AS (action ->> 'target'),
  title AS (action ->> 'title'),
  text AS (action ->> 'text'),
  value AS (action ->> 'value')
);
CREATE INDEX IF NOT EXISTS events_by_account ON events (account, type);
CREATE INDEX IF NOT EXISTS events_by_target ON events (community, type, target, account);
CREATE INDEX IF NOT EXISTS latest_threads ON events (position) WHERE type = 'thread';
CREATE INDEX IF NOT EXISTS latest_communities ON events (position) WHERE type = 'community';

-- The entries that approve or enact the erasure of an event's body.
CREATE TABLE IF NOT EXISTS orders (target_position INTEGER, target_id TEXT, position INTEGER, stage TEXT, PRIMARY KEY (target_position, target_id, position));

-- An account's latest name and description.
CREATE TEMP VIEW profiles AS
SELECT * FROM events AS profile
WHERE position = (SELECT max(position) FROM events WHERE account = profile.account AND type IN ('registration', 'profile'));

-- Only the account that created a community moderates it.
CREATE TEMP VIEW moderations AS
SELECT moderation.* FROM events AS moderation
JOIN events AS creation ON creation.id = moderation.community AND creation.account = moderation.account;

-- A ban applies from its position until it is lifted, and a removal closes its thread, so every replica ignores the same events.
CREATE TEMP VIEW permitted_events AS
SELECT * FROM events AS event
WHERE 1 IS NOT (
  SELECT value FROM moderations
  WHERE type = 'ban' AND community = event.community AND target = event.account AND position < event.position
  ORDER BY position DESC LIMIT 1
) AND NOT (type IS 'reply' AND EXISTS (
  SELECT 1 FROM moderations WHERE type = 'removal' AND community = event.community AND target = event.target AND position < event.position
));

-- An account's latest vote on each post.
CREATE TEMP VIEW votes AS
SELECT * FROM permitted_events AS vote
WHERE type = 'vote' AND position = (
  SELECT max(position) FROM permitted_events
  WHERE type = 'vote' AND community = vote.community AND target = vote.target AND account = vote.account
);

CREATE TEMP VIEW posts AS
SELECT *,
  (SELECT title FROM profiles WHERE account = post.account) AS author,
  (SELECT coalesce(sum(value), 0) FROM votes WHERE community = post.community AND target = post.id) AS score
FROM permitted_events AS post
WHERE type IN ('thread', 'reply')
  AND NOT EXISTS (SELECT 1 FROM moderations WHERE type = 'removal' AND community = post.community AND target = post.id);
