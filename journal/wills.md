# Noticing a death without guessing

**Problem.** A killed worker's item or task came back only when its lease expired, after seven to ten seconds. A worker that was killed while it waited was even given the next item.
Earlier releases guessed at deaths from closed connections and lost items by it, which is why [leases](leases.md) replaced that. The rule now is that only a close by the client's side counts,
seen by a node that goes on serving, with no return to any node within 200 ms.

## The design

A client leaves a **will** with a node: a call that the node keeps for four seconds, and that names an object and a holder. If the connection ends, the node makes `forfeit HOLDER` under the will's identity.
A live client sends its unanswered will again, as it does any call, and the node that gets that copy makes an empty `forfeit` under the same identity. A group runs one call for an identity, so the
group decides who came first. Nothing new is stored, no message between nodes is new, and a client that lives costs the log nothing.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a node learn of a return to another node? | It does not. The two calls race for one record. | Asking all nodes is work in proportion to the cluster. A note from the new node to the old needs a link that may not exist. A serial number in each lease would be new state in three types. |
| Which connection counts? | One that carries only wills. | On the main one, a will would hold the floor, wait behind large calls, and end at every change of id. An idle Python client does not even read it. |
| Who has that connection in Python? | The standby process, which ends with its holder. | A holder that keeps the GIL cannot come back after a proxy's reset, and a forked child would keep its socket open. |
| Could the standby just release the leases when its holder dies? | No. | A container's processes are killed together, and Java has no standby. |
| What if the standby alone is killed? | Its socket is also in transit on a pair of sockets that the holder keeps open, so it closes only when both have gone. | Its successor cannot start within 200 ms on a busy machine. |
| What if the client moves on purpose? | It keeps the old socket open until the wills on it have run out. | The race alone would be lost whenever the new node is slow. A last frame would be dropped by the close that follows it. |
| What if the group has no primary? | The 200 ms begin when the group has answered a read. | Both calls would wait for the election, and then arrive in either order. |
| Which leases are a holder's? | Those whose keys begin with the same eight bytes. A client draws new ones after a pause, so that a snapshot's clones differ. | A will for each lease would double a busy consumer's calls. |

## Permits are left alone

A reset connection and a client that is slow to return look exactly like a death. For an item or a task that costs a second attempt, and `confirm` or the commit still lets only one count.
For a permit it would put two holders in one critical section, seconds before the first has any reason to doubt its lease. Even a true death does not end a request that the dead process had sent to whatever the lock guards.
So semaphores have no `forfeit`. Their waiters could be ended safely, but a live one would lose its place in a fair line, and every user of a lock would pay for a second connection. A lease with a TTL is meant to outlast its client, and is spared too.

## What it costs

One more connection for each client that holds a lease for over 0.1 s, and one call to its node every 3 s for each object. A death costs one read and one logged call for each object, which relays batch as they do any calls.
Nodes write no line about it. A counter of deaths was built and taken out again: such counters are an enum in a node's status, which the `muster status` of 0.6.0 must still read.

## Figures

From `python/bench/deaths.py`, with three nodes and all the clients on four cores of a busy machine (a load of 67 on 32 cores). Each is the time from SIGKILL until another client has taken the items.
Before, that was what was left of the lease, which is 7 to 10 s.

| Killed | Runs | Least | Median | Most |
|---|---|---|---|---|
| One holder, 0.5 s after its grant | 8 | 0.225 s | 0.254 s | 0.332 s |
| One holder, at once, while its standby is still starting | 8 | 0.414 s | 0.469 s | 0.514 s |
| 40 holders together | 2 | 0.356 s | | 0.471 s |

A call of a `Run` whose worker killed itself began again after 0.221 to 0.237 s, in six tries. Thousands of real deaths at once were not tried. The simulator's story has 300.

## What the simulator draws

Consumers of many items and the workers of tasks leave wills, and are killed while they hold leases. A consumer that loses a lease early is a violation unless one of its connections was reset.
The other workloads' clients leave none, since their checks hold every lease to its full ten seconds even after a reset.

| Planted fault | Caught by `WillStoriesTest` |
|---|---|
| A node answers a resent will without revoking it | The two stories of a client that comes back |
| A client closes the connection that it leaves | The story of a move |
| The 200 ms begin at the close | The story of a group with no primary |
| `forfeit` makes its object | The story of a deleted queue |
