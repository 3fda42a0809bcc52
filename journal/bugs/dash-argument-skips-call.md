# An argument that began with -h or -V made no call, and exited with 0

**Found by** the independent test of a newcomer's work.

**How it showed.** `muster call queue jobs put -hQ3xk9` printed the help, and the script took the item for stored.

**Cause.** Picocli reads `-hQ3` as the options `-h`, `-Q` and `-3`, and checks nothing once help is asked for.

**Fix.** No command clusters short options, and `call` has none, so such a word is an argument there and wrong usage elsewhere. Help or the
version beside any other argument exits with 2, since `--help` could also be a script's data.

**Cost.** A script that clustered short options, or asked for help beside other arguments, now exits with 2.

**Tests.** `ShellScriptsIT.aWordThatBeginsLikeAnOptionIsStored` and `aCommandThatDidNothingDoesNotSucceed`.

**Case.** `user/dash-argument-skips-call`.
