# A deploy that turned maps into records blanked their values

**Found by** the independent test of the Redis port and deployed types (`ports/redeploy-as-record-blanks-field`), which also suspected the rounding and the folded keys.

**How it showed.** A field went from `List<Map<String, Object>>` to a list of records with the maps' keys as components. Every component came back null, and the next change stored that.

**Cause.** An object keeps a dropped field until its next change, so a deploy notes each new name, and what was stored under it before is ignored. A map lists no names, so all its keys looked new.

**Fix.** A deploy compares the fields' shapes too (`FieldLayout`), and notes where a record is now read from something else. Below such a place a new component takes its key's value, the drops
are noted instead, and a key that is neither a component nor dropped does not fit. That rule cannot hold everywhere, since 0.5.0 noted no drops, and its objects still hold dropped components.

The same search found five more silent changes, each of which now fails the object's calls until a version fits: a `long` that a `double` rounds, the keys "1" and "01" under `Long`,
a list with repeats under `Set`, a map or `Collection` of records read as one record, and the name of a collection's kind shown as data in an `Object` or `Map`.

**Cost.** An argument that would be rounded or folded in those ways gets `BAD_ARGUMENT`. Replicas no longer check outcomes that 0.5.0 logged, which would now seem not to be deterministic.

**Tests.** `NewVersionTest`.
