# The check of a woken original could be skipped

**Found by** the review of the fault tests' history (commit cfe40b13).

**How it showed.** After seed 92000616 failed, `OldFolders` waited until all the original's replicas reported themselves lost, and checked nothing if they
did not. So a node that ignored a refusal passed.

**Put back.** The witness dies at the instant at which the original has a partner's refusal, or after 10 s without one. Either way, no old answer may follow.
