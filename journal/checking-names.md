# Checking named workers after turns came to end with connections

Named workers had just gained records of released items, and turns that end with a connection. Several codecs and the Redis port's
receipts had been rewritten. This check ran real processes against the manual's promises. Every find was in the record of a released item.

## Finds

| What happened | Cause | Fix |
|---|---|---|
| **An item was lost,** in both clients. A run confirmed `a` and died. Its rerun was given `a`, failed at its work, released it and received again. It got `b`. | The release's record was known by its lease's number, which a replayed confirm also has. | Only the record of a release settles the number. The rerun gets `a` again. |
| Python's next call slept until its deadline if a twin had taken the turn. | The record is a procedure inside another, and set its pause's timer on itself, where nothing looks. | It uses the outer one's timer. |
| After releasing an item nested 30 deep, a first run got `DIVERGED`, and its reruns `TOO_LARGE`. | The list round the item counted against the item's limits, and the refusal was recorded. | The list does not count, for size either. |
| A first run got `DIVERGED` if the queue had since become another type. | `WRONG_TYPE` was recorded, and taken for a twin's record. | It settles the number. A rerun gets that refusal at its `receive`. |

The simulator and the earlier recorders missed the loss. The recorder's workers now fail three items in ten at random and try again, as a
real consumer would. With the old Python client, its checker saw runs get different items at one line within seconds. Runs that differ in their
*failures* are the common way to differ, and need testing beside runs that differ in their calls.

## What held

- Twins and reruns in both languages got 42,848 results under resets, kills, a quota, full nodes, a split and a restore. None was wrong.
- 2,000 named workers counted exactly through a node's death, and their reruns got the same results.
- A busy 0.4.0 cluster of six was killed while it grew, went on trial, went back, and was upgraded while two nodes were killed: 35,511 calls, no fault.
- A folder from before a split came back while a second node was down, and gave no old answer. 82,692 calls held under old, damaged and wiped disks.
- Redis takers that hung up, or whose node stopped, lost and doubled none of 1,500 items.
- From the wheel, 500 trees on `magic04` and `letters` were equal bit for bit to those grown with no run: whole, by levels, and by levels from
  three files. Each fit lost two workers, a node and its driver.

## Left as it is

- A takeover needs every group. With two nodes of six dead, 3 of 12 named workers could not call an object whose group was up.
  The manual now says so.
- A replayed `release` succeeds even if the first got `LEASE_LOST`. To record that, the next call would have to wait for the release's answer.
  The manual says that it may vary.
