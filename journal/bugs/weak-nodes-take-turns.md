# Weak nodes took turns to stand aside

**Found** under overload on [48 machines](../slow-nodes.md#small-lags), where primaries changed 386 times in ten minutes.

**Cause.** A weak machine is sound as soon as it has no work. So it left its place after its hold, the next weak one took it, and the first was soon slow again.

**Fix.** A slow node that has no place says so in its testimonies, and neighbours pass on the latest such word. A holder stays while that word is fresh, unless it was itself far slower when it had work.
It does not stay if it still lagged 6 s after it gave up its work. Its fault then did not depend on work, so good periods show that it is mended.
The first form lacked that exception, and could keep a mended node aside while one with a real fault had no place.

**On real nodes,** two of six were delayed by 40 ms only while they had work. In one minute they stood aside five times before the change, and twice and once in two runs after it. It has not run on many machines.

**Cost.** A node whose fault ends within 6 s of its standing aside looks like a weak one. If another is about as slow just then, the first keeps the place for up to ten minutes.

**Tests.** `SlowNodeStoriesTest.weakNodesThatOutnumberThePlacesDoNotTakeTurns` and `butAMendedNodeLeavesItsPlaceToOneThatIsAsSlowAsItWas`.

## That was not enough

On [48 machines](../rounds-on-many-machines.md#standing-aside), the two places still changed hands 19 times in seven and a half minutes. Nearly every time a holder left of its own accord, and
another node had its place within a second. The logs do not say why each one left. The code had four ways out, and the simulator's hosts had been too steady to take any of them.

| Gap | Now |
|---|---|
| A node said that it waited only in a bad period, but took a free place for as long as its verdict lasted. One took a place on a verdict that began six minutes before. | It waits for as long as it would take a place. |
| Any lag without work counted as a fault that could be mended. Busy hosts lag without work too. | Only a first spell of over 20 ms counts. |
| A holder that corrected its lag in the map sent its verdict along, which was "sound". | It sends the standing that it means to keep. |
| A holder left if it had been far slower than the one that waited. | Deleted. |

So one rule is left: a holder stays while another waits, unless it had one clear fault that has ended. Ten sound minutes free it in any case, and a far slower node displaces it as before.
No message changed. A holder of 0.6.0 reads the word as it did, and only hears it more often.

**A lossy node got no place,** since its pulses showed less than the 20 ms that every holder is credited with. Losses that TCP has counted now claim 50 ms, which is its least timeout.
The story still failed after that. The lossy node had inherited the holder's work, moved 1.3 times as much as its neighbours, and was excused as the busiest. For counted losses, a holder's partner is now judged at half its load.

| Story on six simulated nodes | Changes of the map before | After |
|---|---|---|
| Three hosts lag by 15 ms, or by 30, for 12 s each in turn; counted for 72 s, from 48 s on | 4 | 0 |
| A mild spell ends while another node's goes on | 2 | 0 |
| A node lags by 70 ms with work, and another always by 25; 40 s | 6 | 0 |
| A node loses 5% beside a mild holder | It had no place after 5 s | It displaces the holder |

I first expected the story of spells to be calm from its start. It has seven changes in its first 48 s, before and after, since nobody waits yet when a first spell ends, or the spell looks like a mended fault.
On [48 machines](../rounds-on-many-machines.md#a-second-set), nodes then stood aside twice where those of 0.6.0 did 15 times.

| Not done | Why |
|---|---|
| More places | Two nodes of one group never stand aside together, and weak hosts would fill any number. The count is also part of a logged call's effect. |
| Keeping a place through a restart | The upgrade's worst round began when a holder left 14 s after its own restart, as soon as it was warm. Keeping it was built, and took a story from four changes to none. But a node that stands aside fails `/ready`, so a rollout on Kubernetes could have waited for ever at a weak host. A node now [gives its place up as it starts](../rounds-on-many-machines.md#the-rolling-upgrade). |
| A margin against bursts | Under overload, about three of 17 changes were displacements by a node that lagged by 40 ms or more for some seconds. Those remain. |
