# A node that had started without a group never freed its log

**Found by** reading, when [leaving groups out](starting-without-a-group.md) was built.

**How it showed.** In the simulator, a node whose log has a limit of 1 MiB kept all 10 MB that other groups wrote.

**Cause.** All groups share the log, and only a snapshot freed a group's entries. A group that is not loaded is never saved.

**Fix.** Once the log is past half its limit, the store copies that group's entries to a file of their own, a *shelf*, in the background. One item in the
log then replaces them by the shelf, so a crash leaves one or the other. A start reads shelves before the log, and later entries and snapshots
cut a shelf as they would the log. One that is missing or rotten counts as damage to the log. Nothing is copied while the disk lacks the room.

A child that has no snapshot must be read after its parent's split, so only the first group that pins the log is shelved. A running parent of a left-out
child can never be saved, and would pin the log in its turn. It is left out too when the log reaches twice its limit.

| Also weighed | Verdict |
|---|---|
| Append the entries again, as for a group with no primary | The first of them replaces all the rest, so they must go in one frame and be in memory together. The heap is just what is short. |
| Erase the group | All its replicas may have left it out for the same reason. |
| Free the segments after the pinned ones | A gap in the chain is how a start recognises a lost file. |

**Cost.** Format 4 has a new item, a new kind of file and a new field in each segment's head. The copy reads the log twice, and saves wait for it.
Such a parent loses this replica until the next start.

**Tests.** `ShelfTest`, and the last two in `LeftOutGroupsTest`.
