# A reloaded status page lost a dead node's traffic

**Found by** the project, which listed it as open in 0.5.0.

**How it showed.** After a node's death, a reload took that node's calls out of the last five minutes of the chart.

**Cause.** Each node keeps its own history, and the page added up those that answered. Only the browser remembered the rest.

**Fix.** `TrafficHistory` keeps what each node last reported to the page's node, for five minutes, and uses it where the node now reports nothing.
Traffic that no page had asked for before the death is still gone, as is any that only a dead node knew.

**Tests.** `TrafficHistoryTest`.
