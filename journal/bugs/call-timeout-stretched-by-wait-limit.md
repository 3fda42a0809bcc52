# `muster call` added the wait limit to its timeout

**Found by** the independent test of the Java client.

**How it showed.** `--timeout 1s --wait-limit 20s` waited for 20 s.

**Cause.** The timeout became the client's default deadline, to which a wait limit is added.

**Fix.** A timeout that the user gave is the call's own deadline.

**Test.** `ShellScriptsIT.aWaitLimitDoesNotStretchTheTimeout`.

**Case.** `java/call-timeout-stretched-by-wait-limit`.
