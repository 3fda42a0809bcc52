# A command that could not print its result exited with 0

**Found by** the independent test of a newcomer's work.

**How it showed.** `muster call queue jobs take >/dev/full` took the item and said nothing.

**Cause.** `PrintStream` swallows errors.

**Fix.** Every command checks its output before it exits, and gives 3, since 1 would say that nothing happened. `call` also prints the result on stderr.

**Test.** `ShellScriptsIT.anItemThatCannotBePrintedGoesToStderr`.

**Case.** `user/unwritten-result-exits-0`.
