# Running deployed code in a process of its own

## The problem

`new double[n][n]` in a deployed type ran a primary out of memory. The call was already in the log, so the next primary ran
it too, and so did every restart. No command could bring the cluster back. The meter saw only the jar's own loops and
one-dimensional arrays. `"x".repeat(n)`, `new ArrayList<>(n)` and `BigInteger.pow` got past it in the same way.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Meter each JDK method that allocates or loops by an argument | The list has no end. `String.format("%2000000000d")`, a regular expression that backtracks, and `hashCode` of lists that share sublists have no argument to check. |
| Leave a mark on disk before each call, and fail the marked call after a crash | A node still dies. The next primary cannot see the mark, so it dies too, unless every failover fails the calls under way. |
| A thread of its own, abandoned when it overruns | A JVM cannot stop a thread, and the heap is still shared. |
| A child JVM that the node thread waits for | Its start takes 0.4 s or more, and an election comes after 0.5 s. A call that outlasts that would never have its outcome logged. |
| The same, with a short wait and the late answer kept for a retry | A slow read of an object that keeps changing would never find its answer. |
| **A child JVM, and a thread that waits for it** | One more process, and a pipe for each call. |

The earlier design made the last one small. Only the primary's outcome counts, and replicas do not repeat a call that passed
a limit, so a call that ends the child is logged as `FAILED` like any other. Rounds were already checked against the
object's revision when they were applied, so making them on another thread, from a copy, needed no new rule.

The child exits with one status when its heap runs out and with another when its watchdog stops it. Any other end may be
somebody else's doing, so the call is tried once more. A frozen child is killed after 20 s: in a trial, the call then
succeeded, and a counter on the same nodes answered in 4 ms meanwhile.

Having our own JVM also settled the default locale. Refusing `String.format` and `toUpperCase` would have broken ordinary
types; the child sets `Locale.ROOT` instead. Allocation is read from the JVM's counter for the thread, before and after
each method, so it covers every form without a rule for each.

## Cost

`bench/UserTypeCalls.java` on three local nodes, two alternating runs each. The load average was 19 to 31 on 32 cores, and
other changes lie between the two builds, so the counter is there for comparison.

| Thousand calls a second, 1,000 under way | In the node | In a child |
|---|---|---|
| `counter add` | 138, 141 | 233, 158 |
| `best-split offer`, a change | 70, 36 | 48, 44 |
| `counter get` | 492, 285 | 637, 405 |
| `best-split best`, a read | 259, 131 | 90, 87 |

Reads pay most: each is a round trip through the pipe. Sending several at once would win that back, and was not tried. An
idle child took 60 MiB, and a node's first call 0.4 s.

## Wrong guesses

With the code in a child, the node seemed safe. But 100 small calls that each returned 8 MiB still killed three nodes with
heaps of 256 MiB: every group saw the same free room, and logged round after round before any was applied. Now a round
that adds more than 32 KiB is charged against its group's grant, like a built-in call. If it does not fit, the entry says how
much was lacking, the replicas widen the grant, and the call runs again. In the same trial 10 calls then succeeded, 90 got
`FULL`, and no node died.

The new list of allowed classes was expected to refuse only what it was meant to. A test of everyday code showed that a
pattern switch on an enum constant makes `javac` refer to `ClassDesc.of`, which the old screen had refused as well.

The code thread's lanes first took turns job by job, which seemed fair. But a read is one call, while a job of rounds or
of checks is up to 10 ms of calls. On a busy machine, where changes had a backlog, reads got almost nothing, and the fault
scenario `own-type` left reads unanswered for 90 s. Lanes now share the thread by the time that their calls took. In a unit
test with all three lanes full, reads went from 15 of 3,000 calls to nearly half. A longer queue or a faster resend would not
have let one more read run, and putting reads first would let a flood of them stop all changes.

Equal shares were not enough. With seven nodes on three cores, changes then missed their deadline after all nodes restarted.
Every replica checks every round, so checks are three times the work of the rounds, and nobody waits for them. They now get
a sixteenth of another lane's share, and half of the queue's bytes, all of which they could fill before.
