# A node whose bulk links carry nothing keeps its primaries and clients (open)

**Found by** the independent test of a newcomer's work (`lost-large-packets-stall-groups`, `lost-large-packets-strand-clients`,
`refused-new-connections-stall-groups` and `noexec-tmp-hides-stalled-link`).

**How it shows.** With one node's large packets lost, or its new connections refused, merges of 32 KiB get no answer, and `status` says healthy.

**Cause.** A leader stays while its heartbeats are answered, and a node sends clients on only when small probes go unanswered. Neither looks at the
bulk lane. Without Netty's native library, as under a `noexec` temporary folder, not even the stalled connection is noticed.

**Fix.** None has been tried yet. The plan is for a node that has lost bulk packets to most of its peers for some seconds to count as unfit to lead,
to shed its clients and to say so in `status`. A hand-over will not do, since the heir never gets the last entries, so such a leader must resign.
It has to be shown that a merely busy cluster then holds no more elections.

**Tests.** Two in `UnfitNodeStoriesTest` are expected to fail. The `noexec` trigger has none of its own.
