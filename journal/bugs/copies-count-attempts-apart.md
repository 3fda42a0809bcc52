# A fork or a pickled copy counted a key's attempts by itself

**Found by** the independent test of named workers, as what `resume-gives-a-copy-another-item` left. Reading the code found the other forms. Only Python has copies.

**How it showed.** A copy's keyed `receive` got another item than in the first run:

- if it had gone on past a released item, and outlived its original's `resume`;
- in a plain rerun, if the key had spent an attempt before the checkpoint;
- if the original had released an item just before it made its first copy, and only that copy went on;
- if the copy's caller had given up the `release`, even if it then repeated it.

**Cause.** Each copy began with no attempts, kept its own count for as long as its process lived, and removed the notes of what it had recorded. A release that was given up dropped its note.

**Fix.** The count belongs to the run. A copy begins with its original's attempts and unrecorded items, and every attempt that anyone spends after that keeps a note. A resume that changes the
count writes the new one among the notes, whose names each copy already lists before each step. A release that is given up leaves its note to the client, and its repeat waits for that note.

A platform may run a pickled job twice, and the second try must repeat the first one's attempts. So a job signs the notes of items that it has recorded, with an id from its pickle, and
ignores what it has signed. A process that keeps its connection for the next job keeps no count.

**Cost.** A `resume` that has copies or forks to tell needs room, and may get `NO_ROOM`. A worker that is started again has none yet. A worker that has forked for any reason leaves notes of
its own released items, and then pays the read. Every note stays until the namespace goes, with its item.

**Limits.** Different jobs that are unpickled from the same bytes pass for tries at one job, so each first replays what the others have signed. A job that is tried again in a new fork or from a new pickle passes for the key's next use.

**Tests.** `test_a_copy_gets_its_released_item_again_after_a_resume` and the four after it, in `python/tests/test_reruns.py`.

## A copy that is cut off: no fix exists

A copy holds `x` and is cut off from the cluster. In one program it is killed, the original goes on, and a second copy tries the job again, which must be able to confirm an item under that key at its first `receive`.
In another its `release` is given up, it hands `x` to the original through a pipe, and that goes on, so a rerun must get `x`. The cluster and the original's client see the same in both.
A note at each `receive` would let the original record both as released, but then every rerun of a job that crashed once gets `LEASE_LOST` where the first run succeeded.
Only a `release` that ignored deadlines and interrupts could close the gap. The manual already asks for a repeat after an unknown outcome, and that now suffices.
`test_every_run_gets_an_item_whose_release_a_copy_gave_up` is expected to fail.
