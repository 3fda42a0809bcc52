# Coming back with an old or empty disk

## The problem

Raft assumes that a disk remembers. A folder restored from a copy, or wiped, breaks that silently: the replica votes
twice in a term, or helps to elect a log that lacks an entry which it once acknowledged. A replica cannot tell an old
disk from a restart, so every start has to be treated as suspect.

## What we built

A suspect replica asks every other voter, takes the highest term as if it had voted in it, and makes its log at least as
advanced as the best answer. Until then it follows a leader like a learner: it takes entries, and its acknowledgements
say that they must not be counted.

Decisions on the way:

- **Copy the log, or only remember how far it must go?** Voting "as if" it held the best log is as safe, and needs no
  transfer between followers. We copy anyway. The promise is that a node catches up before it votes, and a replica that
  has copied survives the death of the one it copied from. With a leader, the leader's feed does the copying; without
  one, as after a power cut, `Fetch` and `Copy` do, in about 30 lines.
- **Which answer is the target?** The earliest from each witness. The latest would run away under load, and might name
  entries that the witness later loses from its unsynced tail, which would block recovery for good.
- **Who is a witness?** The voters of the newest committed membership, and of any later one seen in an answer. The commit
  index is written down whenever a membership commits, or a cluster-wide restart would wait for a node that is gone.
- **Replicas known to be empty** do answer, or one wiped node would block a restart of all three. But a recovery needs
  fewer than a majority of them, so two empty replicas never vouch for each other.
- **A new voter** has made no promise that it could have forgotten. Its promotion names its life (a random number for
  this run), and on seeing that it is trusted with no witnesses. That is what lets a dead node be replaced. The
  first version forgot that a deposed leader could promote a learner that had since been a voter and been wiped, so a
  promotion now waits for a quorum round that began after that life did.
- **A split's child** inherits its parent's trust if the split is past the parent's log at its last recovery.
- **A mere process restart** keeps trust. The replica's record names the disk's lineage, which the store keeps only while
  a mark in memory-backed storage proves the disk current. One comparison makes every replica suspect at once, with no
  writes. See `log.md`.
- **Forced recovery** jumps the term into a new era (its top bits). A replica that missed the jump discards its data
  when it hears of it. So "a committed entry is never replaced" stays a hard invariant that stops the node.

## What failed

The first check-quorum rule counted only trusted backups. A learner becomes trusted one message after its promotion, so
with one voter dead the leader saw two of four for an instant and stepped down. The first scripted test of a repair found
it. What the simulator found later is in `simulator.md`.

The shortcut for new voters was unsafe as first built, which a review found and the simulator's seeds had not. A paused primary
still listed a node as a learner while the others promoted it and committed on it. The node was wiped, the old primary
woke and promoted it again, and it then helped to elect a log without the entry. Promotion now waits for a quorum round
that began after the learner's present life did.

A newcomer starts as an empty replica, so it is marked as lost. One that restarted before hearing of its promotion kept the
mark, and one real loss then stopped the group for good. The first cure (commit 740856d) cleared the mark on any snapshot that
did not list the replica as a voter. But a wiped voter can get a snapshot from before its promotion, and it then vouched for a
second wiped disk. Only the primary can tell the two apart, by the quorum round above. So it now sends the learner an
admission, the learner clears the mark and answers once that is durable, and only then is it promoted.

On starved cores, one group stayed without a primary after `force-recovery`. The command forces each replica in turn, and each
opens an era. A story reproduced the symptom with the second force a second late: the first replica, refilled by then, spoke to
the survivor in the second era, so the survivor discarded its copy, and the second replica waited for ever to copy from it. A forced
replica now drops the word of a witness that has lost its data. A fetch from a later era, which could have erased the only copy
in the same way, is ignored.

## Still open in a forced recovery

This is from reading the code, and has not been reproduced. A forced replica that still holds data answers a peer's inquiry with
a term of the new era. If its own forced inquiry to that peer was lost, the peer takes that answer for being superseded and
discards its copy, which may be the newer one. So a force can lose calls that a running replica held. Ignoring every testimony
of a later era would close this, but a removed replica learns of its removal from one. Next: script it in the simulator, and
have a testimony say whether its sender is still recovering.
