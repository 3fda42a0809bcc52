# `drain` was refused because a group was between two primaries

**Found by** CI, on d8722907, in `DrainIT.aDrainIsRefusedUntilTheOtherNodesHaveRoomForTheData`.

**How it showed.** Just after 110 MiB had been written to four nodes on a busy machine, `drain 3` said "it holds group 0, which cannot serve", where the test expected a lack of room.
No node had been stopped, and the last write had just succeeded.

**Cause.** `drain` judged by one survey, whose answers are not even of one moment. A group that is handing over or electing has no primary in it, and a node in a pause of
two seconds counts as down. The nodes' logs of that run were not kept, so which of these it was is not known. `--drain-on-stop` already allowed 15 s for that. The command did not, so a script's drain could fail on a healthy cluster.

**Fix.** `Drain.begin` surveys again for up to 15 s while a group has no primary or too few nodes answer. Other refusals are made at once: too few members, no room, an outvoted copy.
`DrainIT` is unchanged.

**Cost.** A drain beside a group that is really stuck is refused 15 s later.

**Test.** `DrainTest`. Its first two tests fail without the fix, the first with CI's message.
