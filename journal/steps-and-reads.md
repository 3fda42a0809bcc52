# Steps and reads in reruns

## The problem

In 0.3.0 no step moved a read, so a rerun that skipped a read could be answered from before its own step. The first fix made a read's position
depend on every step, and four patches then made it depend on which steps waited and which had failed. Threads' timing and steps' failures
differ between runs, so reruns lost reads that 0.3.0 had kept, and work counted twice.

A second design followed, and lost reads too. The next sections describe it, and [the last](#the-third-design-refuse-only-on-evidence) has the rule in force.

## The second design's rule

**A read's place depends only on calls that every run makes in the same order: the positional ones, and the steps that the read's own caller has
begun. It never depends on how or when a step ends.** Equal reads at one place are told apart by counting.

A caller is a thread, an asyncio task, or a job of one of Python's standard pools. Java does not show where a pool's job begins, so all its pools' threads
and all callbacks count as one shared caller. A step counts only where it is first begun after a checkpoint.

## The scenarios

`R` is a read, `S` a step that could alter it, and `C` a change. `S'` is another thread's, and `S!` ends with no outcome.

| Bug file | First run | Rerun | The read needs | Second and third designs |
|---|---|---|---|---|
| rerun-reads-from-before-its-step | `R1`, or `R1 S R2` | `S R2` | The present, or its record | Right |
| step-thread-unsettles-reads | `R C S'` | `S' R` | Its record | Right, but see 3 |
| open-step-moves-all-reads | `S'` under way, `C R` | `S' C R` | Its record | Right |
| given-up-step-moves-reads | `S! C R`, or `S! R` | `S C R`, or `S R` | Its record | Right |
| The same, across a checkpoint | `S`, checkpoint, `S!`, `R` | `R` | Its record | Right |
| upgrade-forgets-reads-after-step | `S R C` on 0.3.0 | `S R` | Its record | Right |
| rerun-reads-from-before-retried-step | `S! R1 S R2` | `S R2` | Its record | Wrong: 1 |
| A read during a step | `S` begins, `R1`, `S` ends, `R2` | `S R2` | Its record | Wrong: 1 |
| A joined thread's step | `R1 S' R2` | `S' R2` | Its record | Wrong: 2 |

## What cannot be decided

In each pair the first runs are the same, and the reruns make the same calls up to a read for which they need different answers.

1. After `S! R1 S R2`, a rerun begins `S R`. If the program reads only between tries, that is `R2`. If it tries once, reads, and then makes sure of its step,
   that is `R1`. The same holds for a step that was under way during `R1`, and ends sooner in the rerun.
2. After `R1 S' R2`, a rerun begins `S' R`. It has skipped `R1`, or the other thread was early.
3. After `R1`, one thread of a pool makes `S R`. That is one job which has skipped `R1`, or two jobs in another order.

In 1 and 2 the rerun that repeats its reads wins, as in 0.3.0. That gives up the earlier fix of rerun-reads-from-before-retried-step. In 3 the
single job wins, since the manual has always asked for a key on each call where order can vary. There 0.3.0 favoured the two jobs, and they
still win in Java if the read has no record after the step and the earlier run went on to change the object, since the present would show that change.

## The mechanism

A position has 0.3.0's anchor and repeat, and a read that follows steps adds a second count, from its caller's last step. Its record is kept under
that one. This alone would break a program that makes its calls in one order but on other threads in each run. So the group also keeps a link
under the first count, with the number of steps that all callers had begun. A read that has no record follows the link, unless its own caller has begun more
than that. A record of 0.3.0 says nothing of steps, and is always replayed.

Callers' sums of plain FNV hashes could be equal, as for the keys `s0`, `s3` and `s1`, `s2`, so each hash is mixed first.

## What was compared

A throwaway model made every program of up to four calls, killed it after each call, and reran it with each difference of one kind. The table counts the
pairs of runs in which a read got neither its own record nor, lacking one, the present.

| Runs differ in | Pairs | 0.3.0 | Every step moves reads | Chosen | Chosen, but a failure moves reads |
|---|---|---|---|---|---|
| Where another thread's step comes | 18,725 | 0 | 5,812 | 0 | 0 |
| Whether a step is given up | 6,819 | 0 | 1,614 | 0 | 0 |
| Both | 562,897 | 0 | 292,013 | 0 | 0 |
| Which thread makes each call | 20,248 | 0 | 0 | 0 | 0 |
| Whether a step is repeated later | 8,959 | 0 | 2,527 | 0 | 308 |
| Tries of a step, with a read after each failure | 8,294 | 1,866 | 0 | 1,739 | 571 |
| Skipped and added reads | 4,624 | 964 | 872 | 910 | 910 |
| The same, with the steps on a joined thread | 4,624 | 964 | 872 | 964 | 964 |
| Where a step of a Java pool comes among its reads | 18,725 | 0 | 5,812 | 2,530 | 2,530 |

The chosen rule is wrong where 0.3.0 was right only in the last row, and in 136 pairs of the row of tries, which all have several steps. The model also showed that
a step's repeat after a change must not count again, which had cost 210 pairs.

Refusing a link that a read left after a step which this run has not begun would bring 910 down to 872. But a rerun that skips a step would then lose its
reads, so a read that is added before a step gets the result of an equal one after it, as in 0.3.0.

Asking every group whether a run has gone past the read would decide more pairs whose first run was killed. It was not built: a live twin looks like
a killed run, and a read may steer nothing but steps. An error in the undecidable cases would stop the rerun that repeats its calls.

## Cost

A read that follows a step which could alter it has 4 to about 12 more bytes in its header, and a second record, counted as 48 bytes. Every new positional read
takes one more lookup. A client keeps a number for each step until its next checkpoint. A named Python client walks its caller's stack for each call outside asyncio.

## The third design: refuse only on evidence

The second design took a step for new if this process had not begun it since its checkpoint, and it looked first under the count from the step. Both were
guesses. A step that every run makes at its start is not new, so `S`, checkpoint, `R` followed by `S R` lost its read. And after `S R1 R2`, the rerun `R1 S R2`
got the first result twice.

**Reads are counted as in 0.3.0. A record is refused only if the read's caller has had a step's outcome at the place where that step was first begun, and the
record was made with fewer steps begun.** Only then are reads counted from the step.

- A step's header gives its place: a hash of the floor and the anchor. The claim that already comes before every step records the first place that it sees. A node
  answers `ELSEWHERE` to any other, and the client sends the step again with none. Such a step moves nothing.
- That answer names the first place, and the step counts as begun when the run gets there. A first draft lacked this, and an existing test caught it: after `S! C S`, the
  run `S C R` left a record that `S! C S R` refused.
- A step that is under way or was given up is no evidence. But it counts as begun, past changes, checkpoints and resumes, until a try has an outcome with its place checked,
  since its claim may never have arrived.
- The two counts can now differ with timing, so a record's number holds both, and each count has a link to it.

### What else was considered

- Ignoring the steps between `resume` and the first change would miss a step that each process makes when it first needs it, and would bring back the first bug after every checkpoint.
- A reply that says only "replayed" cannot tell `S`, checkpoint, `R` from `R1 S`, whose rerun `S R2` needs the present.
- The floor alone would miss `S C R` followed by `C S R`.
- The read's group cannot look at the step's record, which may be in another group.

### What is left

`ReadsAroundStepsTest` has an expected failure for each of these, and for the first two pairs above.

| Runs | Outcome | Why |
|---|---|---|
| `R`, then `S R` with a step that is new or has overtaken the read | The present | It is the first bug's pair, call for call. |
| `S`, then `R`, then `S R` | The present | The groups hold the same after `R1`, then `S`, then `S R2`, which is the first bug with one more kill. They share no order of events. |
| `S' R1`, then `S' S R2`; or the same with a step that was given up in place of `S'` | The record, as in 0.3.0 | A link holds a count of steps, not their keys. |
| `Sa R1`, then `Sb R2` | The record, as in 0.3.0 | A rerun that repeats its read after another step makes the same calls. |

A rerun whose step has no outcome yet now gets a skipped read's result, as in 0.3.0. So does the third row's when the first run also made `S R2`. The second design had both right.

### Cost

A step's header and its claim have 8 more bytes. A step that is repeated at another place, or that a node has no room for, is sent twice. A read after its caller's step has three records of 48 bytes. While a step is
given up, every read that it could alter has two. The client no longer keeps a number for each step until a checkpoint, but keeps one for each that is given up or made at another place.
