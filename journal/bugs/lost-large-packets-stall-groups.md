# A node whose links passed only heartbeats kept its primaries and clients

**Found by** the independent test of a newcomer's work.

**How it showed.** With one node's large packets lost, or its new connections refused, merges of 32 KiB got no answer, and `status` said healthy.

**Cause.** A leader stayed while its heartbeats were answered, and a node sent clients on only when small probes went unanswered. Nothing looked at
whether data arrived. Without Netty's native library, as under a `noexec` temporary folder, or behind a proxy, not even the stalled connection was noticed.

**Fix.** Links are checked from end to end, inside `Node`, so the simulator runs the same code.

- About once a second, a packet on the data or bulk lane carries a mark, and the peer sends a receipt. If that is late, the peer is asked on the control
  lane whether any bytes are arriving. A part of a packet counts, and so does its own lack of room. Only three answers running of "none" are a failure.
  That meets the objection to receipts in [ways.md](../ways.md): a slow link or a slow peer is never blamed.
- A failure is followed by trials of 64 KiB, and a second one replaces that lane's connection alone. A link is faulty after three failures and 5 s.
  Both ends then try the links to all their partners. A faulty link is tried again every 3 s or so.
- A leader without a quorum of sound links resigns, and does not stand for two timeouts, if a follower has proven links to a quorum.
- A node with more faulty links than proven ones sheds its clients and fails `/ready`, if a peer beyond such a link is fit.
- Echoes say whether they crossed a faulty link, so calls take another way if there is one.
- Only the control lane's closing now counts as a sign of death. Otherwise each failed trial would start an election.

Every step needs somebody who is better off, so when all nodes are unfit nothing moves, and small calls go on.

| Also tried or weighed | Verdict |
|---|---|
| A leader counts only its proven links | With every link broken, it resigned for a follower that did not know yet. It now counts those not known to be faulty. |
| A link is faulty after three failures, however soon | Merges were answered in 3.8 to 4.9 s, but a primary whose calls were held up for 4 s lost its term (`TreeStoriesTest`). |
| A hand-over | The heir never gets the last entries. |
| Resetting all lanes, as after a silence | If no node can open connections, it would end the small calls too. |
| Padding the trials of the data lane | Where large packets are lost everywhere, that would stall the small calls. |

**Clients' own links** needed no change. A client has one connection, so its ping or the answer waits behind the lost packet, and it moves.
With packets over 1,500 bytes lost from or to one node's clients, the longest wait was 0.4 s in Python and 1.0 s in Java, and no call failed.

**A busy cluster.** Three fresh nodes shared one core of a loaded machine under `bench round --seconds=15 --warmup=0`, old and new in turn.
No link was called faulty, and no call failed. The elections are those of [starved nodes](../suspected-stalls.md), and vary far more from run to run than between the two.

| Load | Elections in each run, before | After |
|---|---|---|
| 2,000 workers, 64 KiB | 2, 0, 3, 15, 0, 0, 4, 0, 17, 10, 25: 76 in all | 15, 0, 11, 0, 6, 5, 6, 0, 15, 0, 17: 75 in all |
| 200 workers, 1 MiB, `--bulk=16` | 26, 34, 29: 89 in all | 54, 38, 15: 107 in all |

**Cost.** Large calls wait about 7 s when the fault begins. Loss in both directions used to be survived in 1.7 s, because the stalled bulk connection's
closing started an election. Each lane in use has up to two receipts a second. A node that kept losing its primaries waited up to 64 s to get them
back, with `status` unhealthy long after the sixth such fault had ended. That is now 32 s at most, so a node that flaps disturbs callers twice as often.

**Tests.** `FaultyLinkStoriesTest`, two in `UnfitNodeStoriesTest`, one in `JunctionStoriesTest`, two in `LinksTest`, and `StalledLinksIT`.

**Cases.** `user/lost-large-packets-stall-groups`, `user/lost-large-packets-strand-clients`, `user/refused-new-connections-stall-groups` and `user/noexec-tmp-hides-stalled-link`.
