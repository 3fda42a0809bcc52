# The full fault suite on the fixes of 0.6.0

It ran at bb9188e46 beside other work, at a load average of 300 to 430 on 32 cores, and was stopped after 22 of its 45 scenarios. Twenty passed, and no check of an answer failed. Two failed:

| Scenario | What failed | What is known |
|---|---|---|
| `limping` | The third limping node, a starved one, had not got its primaries back after 120 s, and calls failed at the end. | It was still listed with a lag of 25 ms, and no other node had called itself slow. Run once more at a load of about 100, to tell load from a lasting fault, it passed. [The node's rule was wrong](bugs/lone-pauses-keep-a-node-aside.md). The failed calls were those under way when the scenario gave up and closed its clients. |
| `worker-processes` | One run ended because its `resume` "did not happen: the deadline passed", which the scenario counts as a refusal. | The scenario freezes runs, and one that is frozen before its first call is sent would rightly get that error. [The scenario was wrong](bugs/frozen-run-counts-as-refused.md). |

`own-type` had not ended after eleven minutes, though it was going on. At a load of about 100 it passed in 157 s.
