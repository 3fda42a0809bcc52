# `backup` could give up while nodes were joining

**Found by** an independent test, which once saw it fail five times running with "has no primary".

**How it showed.** With a cluster growing from 3 nodes to 9 or 12 under load, one backup lost three attempts in a row in each of two runs. Five were not seen again.

**Cause.** A join splits and moves groups for as long as it lasts. Each such change can spoil an attempt, and the command made only five.

**Fix.** The count begins again whenever the cluster's map has changed.

**Cost.** If a group is really stuck, the command says so only once the other groups have stopped moving.

**Test.** `BackupAttemptsTest`.
