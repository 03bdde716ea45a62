# Looking up a cell from the dashboard

**Decision.** `GET /v1/fleet/cell` sends the cell's owner a query that runs no cell code and returns a bounded excerpt.

## Problem

A model that used the dashboard as an operator could not find one customer's cart. `inspect` needs a shell and the bucket's credentials, which
are the root of trust, so no support engineer should have them.

## Options

| Option | Verdict |
| --- | --- |
| The admin node reads the bucket, as `inspect` does | Works with any owner, but replays logs and loads layers outside the node's memory budgets |
| The owner returns the raw state, and the admin node decodes it | A click would move a whole cell between nodes |
| A new peer message | Would repeat routing, redirects, loading and the read barrier |
| A query with a new field | Chosen. It has all of those, so it is as linearizable as any query. Other queries pay one test of a field |

The request also sets `restore`, whose query already means "no cell code, no method statistics". So lookups cannot sway the rollout gate, and an
owner of 60a4fa4, which ignores the new field, answers with a count of keys. The entry node recognizes that it is no object, and names the owner in a
409. A cell that a restore has locked answers 503, as it does to queries, and never shows a half-restored state.

## The excerpt

- `CellDetails`, the decoder of `inspect`, visits and parses every entry. The excerpt shares its key, alarm and outbox decoders, but seeks past each
  map and reads its stored size.
- Stored JSON travels as a string. A browser would round `9007199254740993.10`, and a string can be cut at any character.
- The first draft bounded only values. Map keys have no limit of their own, so they are cut and counted too.
- A mistyped type would look like an empty cart, so the answer lists the application's types. Cells of a removed type remain readable.
- The type and id are in the query string, because browsers normalize an id such as `..` out of a path.

The admin token could already overwrite every cell, and can now read them. A read-only token would suit support staff better, and is not built.

## Tests

`StateExcerptTest`, `FleetIntegrationTest.looksUpLatestStateThroughEveryNode`, and the lookups in `DashboardTest`.
