# A named client holds no lease

## The problem

A named worker's rerun gets its first run's results, but no record can give it a lease again. Release 0.6.0 refused `acquire` for that reason, and
modelled `receive`. It recorded the confirm, recorded a release once the run went on, gave a step's key a new name after each release, and let a
checkpoint with no room pass a release unrecorded. Each part mended a fault of the one before. Eight of the README's known issues were left,
and among them an item could be counted twice, or never, with no error.

## Options

| Option | Result |
|---|---|
| Mend each case | The entries in `bugs/` are that attempt. It bred faults as fast as it closed them. |
| Keep `receive` only in steps, or only without `release` | A lease can be lost without being released, and the rerun must then be told something. That is the whole mechanism again. |
| Refuse `take` and `poll` too | It ends nothing. One log entry moves their item into the call's record before the caller sees it. |
| Also forbid steps beside numbered calls | A first sketch did. It ends no wrong answer and breaks programs. |
| Refuse `receive`, `confirm`, `release` and `renew` | Chosen. Java's client lost 949 lines and gained 159. |

`LeaseCalls.isForHolders` is the one list, for the Java client, the Redis port, `muster call` and a node's admission. It also has the raw `try-receive`
and `let-go`. A node refuses those with `BAD_ARGUMENT`, which a client takes for a recorded status, so they used up a number that had no record.
The Redis port and the command line refused the five methods already, and now give the same reason and say what to write.

## What a node refuses: nothing new

- A named `receive` of 0.6.0 reaches a node under a generated id, just like the one inside a `take`. The node cannot tell them apart.
- It could refuse the record of a release, a `confirm-take` with a list. But a worker of 0.6.0 would meet that in mid-run, after it had acted on
  its release, and take the refusal for a record. And both clients still store the keys of `$keys/NUMBER` in that form.
- Logged calls must replay as they did, and until a cluster's version rises, a node must apply what its peers of 0.6.0 apply.

So clients of 0.6.0 keep working, with their old faults, until they are replaced. `HalfDoneWorkers` ran to its end with that release's jar against a new node.

## Workers that 0.6.0 left half done

`HalfDoneWorkersIT` opens a folder in which that release's node and Java client left seven of them. Each `receive` is rewritten as a `take`.

| The first run | Its rerun |
|---|---|
| Only took | Carries on unchanged. |
| Confirmed an item, under a number or a key | Takes the same item. The key 1 in an old checkpoint still gives the context 0. A recorded call behind it [may get `DIVERGED`](checking-the-plain-rules.md#workers-that-060-left-half-done). |
| Died while it held an item | The item returns to its queue. |
| Released an item, under a number or a key, and went on | `DIVERGED` there, and nothing is taken. |
| Passed a step's release in a checkpoint that had no room | `DIVERGED` at that step, also after later checkpoints. |

The first guess was just to skip the words of an old checkpoint that count released steps. In the last row the step's own name has no record, so a `take`
would get a fresh item while the confirmed one lay under the key's other name. Those words are therefore kept, and written back.

What 0.6.0 had already lost stays lost: if its checkpoint passed a numbered item that a twin then confirmed, nothing in the store shows that.

## Java's interrupts

Java has no asynchronous exceptions, so the first guess was that it needs no rule like Python's for [signals](one-process-and-signals.md). That held for only
one of four ways to limit a call's time. A probe on a real node stopped waiting at a random instant, repeated the call, and compared the counter.

| The program stops waiting by | Doubled, of all repeats, in 0.6.0 | Now |
|---|---|---|
| An interrupt of a blocking call | 0 of 472 | 0 of 1,401 |
| An interrupt of a future's `get` | 1,363 of 1,363 | 0 of 1,973, all refused |
| A timeout of a future's `get` | 1,076 of 1,076 | 0 of 1,984, all refused |
| Cancelling an executor's task that makes a blocking call | 356 of 2,086 | 2 of 1,464, with 221 refused |

The manual said that an interrupt gives a call up, but `get` left it running. And a cancelled task drops a result that came while its thread was waking.

| Option | Result |
|---|---|
| Give the call up when `get` throws | It breaks programs that poll a future, or share one. |
| Let the equal call join the earlier one | It guesses the intent, and swallows a call that was meant. |
| Refuse every numbered call until the future is read | It refuses a program that polls on one thread and goes on in a callback. |
| Take back the number of a call whose thread is interrupted, and report an unknown outcome | Not built. It would spare a refusal, but has to undo keys, turns and queued calls. |
| Refuse an equal call or a checkpoint, until the future is read or the worker resumes | Chosen, in `UnreadCalls`. A blocking call that returns with its thread's flag set counts as unread. |

The price is a needless `resume` for a program that uses such a result and goes on: 97 of the 2,000 calls in the first row.
The last row's two are a limit. The task was cancelled after the client's last look at the flag, and the pool clears that before the next task.
The client sees nothing either when a derived future times out. Such a program has thrown a result away, and must resume or use a step.

A named Java client cannot be serialized or forked, so the rule of one process asks nothing of it.

## Tests and checks that changed

- Eight published traces went. Two new ones keep what stays true of them, and the trace of a named `acquire` now has all five methods.
- `ReceivingRerunsTest`, `UnconfirmedItemTest`, seven stories in `RerunStoriesTest` and one each in `LeaseStoriesTest` and `LeasesTest` tested only what is refused.
  `LeasesTest.aNamedClientHoldsNoLeaseAndItsRefusalUsesNoNumberOrKey` replaces them. The other stories take where they received, and `ItemOwnersTest` gives leases only to unnamed clients.
- The simulator's drawn programs made a third of their single takes as a `receive` and a `confirm`, and now always take. Their checks lost three excuses
  for a `SUPERSEDED` that no checkpoint covers, and so are stricter. The fault suite's holders of leases had no names, and are unchanged.
- 400 fresh seeds, from 1500070000, found no violation.

The acceptance cases `kin/java-rerun-cannot-renew-its-item`, `kin/rerun-of-released-step-gets-other-item` and `clients/concurrent-receives-make-rerun-diverge`, and the
recorder `clients/lib/Fleet.java`, receive under a name. The test of the refusal replaces them too.
