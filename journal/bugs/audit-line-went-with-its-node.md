# The record of who dropped a namespace went with one node

**Found by** the reading of the project's own admissions (A83).

**Cause.** Only the client's node logged it.

**Fix.** From version 8 that node also puts the line into the directory's log before the request goes on, and each replica writes it to its own node's log. Keeping it in the directory's state would have needed a bound, which a tenant could use to push lines out, and a new command to read it.

**Cost.** A drop or a change of quota takes one more logged call. A replica that replays its log repeats the line, which therefore has the request's time.

**Test.** `GuardsIT.everyReplicaOfTheDirectoryLogsADropAndNoneAToken`.
