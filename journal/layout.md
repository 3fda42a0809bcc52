# The layout of the code and the manual

## The problem

At 0.2.0, a quarter of the shipped jar was test tooling. `state` had 71 classes in one package, 17 pairs of packages imported
each other, and 44 class names were used twice or more. Many names were private words, such as `Postbox`, `Seat` and `Testimony`.
The manual had 37,756 words, and its first example waited for 6,000 parties.

## Two jars

`muster-tools.jar` holds only what `muster.jar` lacks (1.1 MB), and the launcher adds it for `bench`, `simulate`, `faults` and help.
A second full jar would have been simpler to start, but adds 32 MB to the archive.

The simulated disk could not follow the other tools under `testing/`. Storage's own crash tests use it, and it implements
storage's `Disk`, so a module of its own would be a cycle for Maven. A test jar would break the launcher's build, which
skips tests. It stays in `storage`, and the two jars' filters put it with the tools.

## Packages

The moves were made in one step by a throwaway program that used the compiler's own resolution of names. It had a table of
classes by concept, and listed the imports that ran against the table's order. There were only about 20, nearly all a constant or
a helper on the wrong side, and each was mended by hand first. `PackageRulesTest` keeps the result.

The price is that about 700 classes and members became public, since Java has no visibility between package and public.

Three things did not divide:

- Snapshots stay with the replicas in `node.replica`. Each calls the other in many places, and an interface would only hide that.
- The client's engine makes the exceptions that users import from `io.muster.client`. Moving them would break every program, so
  the check allows them and `Namespace`.
- Old snapshots differ by a tag or two inside the reader of the current ones, which stay there.

## Old log entries

The plan was a migration, run once, after which no other code would know of old entries. It cannot be done at startup. A node does
not know which of its last entries are committed until it hears from a majority, and a follower that was behind gets old entries
from its upgraded primary. Nor can old entries be rewritten as new ones, since whether a call was refused depends on the room
that the calls before it took. Demanding a clean stop would not help, as the released versions write no snapshot when they stop.

So they take the usual way, and what differs is gathered in `objects.compat`. `LogRules` names each difference, in place of two
flags that were passed down to the arithmetic, and `OldSums` has the old rounding and the old amounts of room. Two methods stay
in `Accumulator`, as moving them would make its layers public. `Format2Set` stays with the set whose insides it fills.

## The state machine

`StateMachine` had 507 lines and three jobs. It now routes each step, `ExactlyOnce` decides whether a call runs, and the twelve
questions that a node only asks are a `StateView`, which the simulator's wrapper no longer passes on one by one.

## The manual

The Java and Python pages had stated the rules for failures, reruns and chains twice, and now share `calls.md`. Figures of earlier
versions went to [measurements](measurements.md). The pages on the simulator, the workloads, the fault scenarios and the forest,
about 4,500 words, moved beside their code. The rest was rewritten.

## The tests' time

To share test classes among processes, Maven must load them, which it cannot do on a JDK older than the code. So on such a JDK the
tests on real processes ran one at a time. They now run as threads of one process there. Building modules in parallel gains
little, because they form a chain. The simulator's tests were the longest link, and now run side by side.

Later, `mvn verify` took 9.5 minutes on 16 shared cores, and only 37 minutes of processor time. Half went to 19 modules one after
another, and half to the tests on real processes, whose classes keep 1.4 cores busy on average and not four.
Now four modules build at once, three long classes run their tests side by side, and twice as many classes of real processes run together.
That took 7.9 minutes with more work in it (150 plain seeds, not 24), while other jobs kept the 32 cores' load between 50 and 90. So
the two times do not compare, and a quiet machine's is yet to be taken. No test failed for the crowding.

## One record and one worker

The simulator had `Attempt` and `ObservedCall`, the fault suite and `bench` had `Exchange`, and each side had its own rule for merging the
attempts at one call. `Exchange` and `Attempts` now serve all three. The simulator and the fault suite also run one `TrainingWorker`,
written with continuations, since a simulated process cannot block. It saved no lines, but a check that is added to it runs in both.
Three programs stay apart on purpose. `bench round` must cost little for 6,000 workers, `WorkerProgram` is the only one that uses the
blocking, typed methods from a process of its own, and the forest is an example for users.
The next two runs took 7.5 and 7.8 minutes, again beside other work. The 5 minutes that we aim for have not been shown.
