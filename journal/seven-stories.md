# The seven stories that passed by luck

[Seven of the simulator's stories](checking-the-gate.md#the-stories-that-pass-only-on-their-usual-timing) passed only on their usual timing, so a frame that grew by one byte could fail the build.
Each was traced on a timing that failed. No limit was raised.

## Three faults of the system

| Story | Cause | Timings that failed, before and after |
|---|---|---|
| `DeadSourceStoriesTest.aJunctionSays…` | A junction told only callers that its link had closed, so a primary whose pull had just passed heard 200 ms late. By then its way to the dead home had changed, and asking again began the wait of 450 ms anew. | 9 of 30; 0 of 40 |
| `CohortStoriesTest.aShortWaitLimit…` | No cohort held the call. A limit ran out only at the node's next tick, up to 10 ms late. A primary now asks for a turn when one is due sooner. | 7 of 60; 0 of 80 |
| `SlowNodeStoriesTest.soDoesOneAmongNodes…` | [Loss held up the testimonies about it.](lost-packets.md#losses-that-timings-do-show) | 3 of 8; 0 of 100 |

These stories are unchanged. New ones in the first two classes fail on every timing without their fixes.

## Four wrong stories

| Story | What was wrong | Now | Without its guard |
|---|---|---|---|
| `BulkStoriesTest.smallEntriesFollow…` | It watched a link on which the directory's group was still settling. | It waits a second first. 40 of 40 pass. | 20 of 20 fail, for each of two plants. |
| `BystanderStoriesTest.soCanOneThatMetAStray…` | It wiped the bystander before any peer had met it, and then waited for a start-over that was not due. | It waits 3 s first. 40 of 40 pass. | 20 of 20 fail, but see below. |
| `OfferedCallStoriesTest.aGroupThatCannotCommit…` | The primary asked in a fair order, but pulls on two links may arrive in either. | A small call narrows the window to one pull. 100 of 100 pass. | 20 of 20 fail, for each of three plants. |
| `PullTurnStoriesTest.totalsThatNeverCome…` | Its cut let later packets pass a held total, which proves that total lost, so it was rightly pulled again. The cut held offers too. Its usual 24 pulls were 16 first ones and 8 repeats. | The cut holds all behind a total, as TCP does. 40 of 40 pass. | 20 of 20 fail. |

The bystander's guard is that an empty folder of a node with replicas is not recorded. Three later rules each overlook such a record too, so neither the old story nor the new one fails without that guard alone.
With the three taken out, the new story passes with the guard and fails without it.

**A wrong try.** I first gave the late home of the offered calls a sixth writer, so that the last pull would travel alone. That passed everywhere, but caught a primary that always
favours the late home in only 4 timings of 20, where the old story caught it in all.
