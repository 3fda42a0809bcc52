# Testing that old log entries do what their release did

**Problem.** `LogRules` held only the differences that somebody had thought of, and the fixtures asked only a few questions of the end state.
An upgrade from 0.2.0 lost data while both passed.

**Options.** Comparing digests with the old release's cannot work, as the formats differ. Keeping each release's jar in the build would tie
the build to the repository's history. So each release records once, and the test replays the recording.

**What is recorded.** `Recorder` loads a release's jar apart from the current classes, and has it run two kinds of log:

- Random logs, written byte by byte in its format: every method of every release with one wrong argument in twenty, Redis scripts, waves,
  lapses, withdrawals, deployed calls, staged writes, small rooms, a split, and a restore into a fresh group. Some begin with an earlier
  release's snapshot and entries, to record how it upgraded.
- The logs of its own simulator, which hold what only nodes write: totals, cohorts, batches of tasks and the directory's calls.

For each entry it keeps the answers, `nextNumber` and `charged`, and every 100 or 150 entries a snapshot. The current code loads each
snapshot, and its own digest of that is compared with its digest of the replayed state. That makes digests comparable across formats.

The files were made with two random logs each, and the simulator's seeds 1,3,4,9,12 (format 1), 2,4,9,11,12 (format 2) and 2,4,6,9,11,12
(format 3). Those were chosen from the first twelve for the kinds of entry that they have.

Format 4 has the seeds 4,11,14,17,19,25,26,28, chosen from the first thirty. None of those thirty had a fence or a read after a step, so it
also has two random logs of few objects, with workers that are run again and again (`PositionalWorkers`). By JaCoCo, the recordings then reached 60 of
61 lines of `EqualReads`, 82 of 83 of `KnownCalls`, 73 of 77 of `Withdrawals`, 243 of 249 of the semaphore, 42 of 52 of `Fences` and 84 of 108 of
`PositionalClient`. Format 4 has no log that begins with an earlier release's entries.

Format 5 has the seeds 4,6,11,18,21,26,33. They were chosen from the first forty for the lines that each added for its size. Its random logs
have numbered calls and turns (`NumberedWorkers`), leases, packed arrays and the methods of waves, and two begin with entries of 0.4.0. A trial
recording, with one random log and two more seeds, reached these lines:

| Class | Lines | Class | Lines |
|---|---|---|---|
| `Turns` | 67 of 79 | `SetWaves` | 182 of 186 |
| `Lessor` | 81 of 84 | `WaveCalls` | 78 of 79 |
| `LiveQueue` | 127 of 130 | `CallCrowd` | 31 of 36 |
| `PackedAccumulator` | 90 of 121 | `JointRecords` | 76 of 85 |

That recording was made a few commits before the release. `format-5-released.xz` is from 31de2fe4 itself, with the seeds 1,2,3,5,7 and eight
short logs of combined merges of zeros (`ExtremeLogs`).

Format 6 has [a page of its own](testing-rolling-upgrades.md), since its release serves beside the next.

**What it found** beyond the known bugs: [a set's `forget`](bugs/upgrade-records-forget-as-failed.md). Formats 1 and 2 also answered some
repeats in other words. A repeat changes nothing, and no caller of an old entry is left after an upgrade, so those answers are not compared.

**Not covered.** Values near the size limits, which `StoredValuesTest` has; a wave that holds a read, which was never deterministic; and
calls that no node or client of that release could have written, such as an array in format 1.
