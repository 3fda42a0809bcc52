# One unreadable sector of the log stopped every start, and salvage too

**Found by** the independent test of files and the system.

**How it showed.** With `EIO` for 4 KiB of one log, the node exited at every start, and `salvage` gave up although two folders were perfect.

**Cause.** Only wrong bytes counted as damage. A failed read was taken for a failed disk.

**Fix.** All files are read through `FrameScanner`. When a read fails, it reads page by page, and a frame that touches a refused page
is broken. A refused page where the newest segment ends is damage, and never a torn write, unless the mark shows that the log ends
there. An unreadable `mark` file counts as missing. `FileDisk` also had to forget its file pointer after a failed read, or the next
read would have returned bytes from the wrong place.

**Cost.** A passing fault that refuses the same page twice costs a refill.

**Tests.** `DamageTest.aSectorThatCannotBeReadIsDamageEvenInTheLastFrameAndWithoutAMark` and `aSectorThatCannotBeReadBeyondTheMarkDoesNoHarm`.

**Case.** `outside/bad-sector-blocks-start-and-salvage`.
