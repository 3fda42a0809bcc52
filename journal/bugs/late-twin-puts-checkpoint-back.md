# A late twin whose step fell outside a loop replaced a later checkpoint

**Found by** the independent test of named workers, as `late-twin-puts-checkpoint-back`.

**How it showed.** A twin's first checkpoint replaced another run's third. If it replaced an equal one from which a rerun had gone on, all later runs got `DIVERGED`.

The independent test of the core then found two forms with one thread: `twin-that-receives-again-puts-checkpoint-back` and `twin-that-released-puts-checkpoint-back`. The fix below covers both.

**Cause.** The node guessed which of two checkpoints at one number was later. 0.5.0 went by how often each run had saved. The next guess went by their keys, and
the one after that left out keys that the other run had inside a loop. And a resumed run did not record the keys of its context.

**No guess can be right.** One run saves three times, after one step each. Another makes eight steps and saves once. If the saving thread made the steps, and saves by the clock, the second is
ahead. If another thread made them, the first is. The node gets the same calls in both cases. Two runs that only compute between checkpoints give it nothing at all to go by.

**Fix.** At one number, a checkpoint replaces only one that its run has stored or loaded. The serial is now a version: the node takes only the next, and the client moves on only when it has succeeded.
The same state under the same serial succeeds and changes nothing, so twins in step both go on. A run whose own store went unanswered could be refused by that one, so it keeps
digests of the states that it has sent, and after a refusal looks whether one of them is stored. `CheckpointPlace` and the serial's two counts are gone, and the keys inside loops have joined the other keys.
A run that resumes with keys records them before its first numbered call.

**Rejected.** Letting a run win if it has both more keys and more saves still loses to a slow run that saves by the clock. A random id for each run is shared by a snapshot's clones.
Answering true without storing would confirm a checkpoint that no `resume` gives.

**Cost.** The run that is ahead gets `SUPERSEDED` if a slower one saved first, and replays its steps from that checkpoint. So does a twin whose state differs only by a timestamp.
The last run to save is never refused, so one always goes on. Each checkpoint takes a SHA-256 of its state in the client, and a resume with keys takes one more step.

**Tests.** In `RerunStoriesTest`, `aSlowRunCannotReplaceALaterCheckpointHoweverOftenItSaves`, the three after it, and those that begin with `aLateTwin`. Their likes are in `python/tests/test_places.py`.
The first used to require that the run with eight steps and one save wins, which is this bug in the other reading. That history is now `norCanOneWhoseOtherThreadIsFurtherOn`.
