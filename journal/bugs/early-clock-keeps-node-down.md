# A secured node that booted with an early clock stayed down

**Found by** the independent test of a newcomer's work.

**How it showed.** It found its certificate not yet valid, and exited with 2, which systemd does not restart.

**Fix.** That failure names the clock and exits with 1, and the unit comes after `time-sync.target`. An expired certificate still gives 2.

**Test.** `CredentialFilesTest.aClockThatIsBehindTheCertificateIsWorthAnotherStart`.

**Case.** `user/early-clock-keeps-node-down`.
