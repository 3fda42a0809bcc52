# A drain overfilled the node that was left in its zone

**Found by** the independent test of the operator's tools.

**How it showed.** Six nodes in three zones were 62% full. One was drained, its neighbour went to 124%, and new data was refused everywhere.

**Cause.** The command checked an equal share, but placement keeps a replica of every group in each zone.

**Fix.** `DrainForecast` runs the planner's own draft on the map without the node, adds up the groups' sizes for each node, and refuses if one
that would get data lacks the room. It costs nothing on a node.

**Test.** `DrainForecastTest`.

**Case.** `operator/drain-overfills-small-zone`.
