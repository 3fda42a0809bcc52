# Working tokens stood in a node's log and in a run's record

**Found by** the independent test of the operator's tools, as `keeper/audit-line-logs-tokens` and `keeper/record-shows-short-or-base64-token`. What monitors read was among the project's own admissions (A77).

**How it showed.** `muster namespace drop TOKEN` put the token into the node's log. A driver's error that quoted a token in base64 was shown whole to a monitor, as was any other secret in an error.

**Cause.** Secrets were masked where somebody had remembered to, and only by their form.

**Fix.** The mask of each language also knows every token that its process has held. All that a Java process prints on stderr passes it, and so does all that Python's package logs.
A node holds all of its cluster's tokens, so it masks each report on its way into the directory. A monitor gets only the kind of each error, since no mask knows other secrets.

**Cost.** A digest of 64 hexadecimal digits in a node's log shows only its first six. Monitors no longer read tracebacks. A token in a call's own arguments is data, so a backup still holds it.

**Tests.** `GuardsIT.everyReplicaOfTheDirectoryLogsADropAndNoneAToken`, `GuardsIT.aRecordHoldsNoTokenAndAMonitorReadsNoWordsOfItsErrors` and `test_masks.py`.
