# Large writes that were refused still filled a low disk

**Found by** the independent test of the core under shortage.

**How it showed.** On nodes that already said `FULL`, twelve clients went on setting values of 64 MB, and two nodes exited with `No space left on device`.

**Cause.** A call is refused when it is applied, so it is logged whole first. Only a shortage of heap kept a long call out of the log.

**Fix.** [Offers of room now count the disk](named-reads-fill-low-disk.md), which mended the case as found. Values of 16 MB beside one slow disk still
filled it, since calls of that size were never held back. While a disk is low, a call of 1 MiB or more now needs four times its size in the offers.
Otherwise it is put off for three seconds, and then only its start is logged, to be refused.

The Redis port then called such a command malformed, which the independent test of the nodes' fixes found. It now [answers `OOM`](redis-refusal-says-full.md).

**Cost.** On a low disk such a call waits three seconds for its `FULL`, and a checkpoint of over about 4 MiB can get `NO_ROOM`.

**Tests.** `SmallDisksStoriesTest.largeWritesThatAreRefusedStayOutOfTheLog` and `RedisCallTest.commandsThatWereCutShortForWantOfRoomAreRefusedForThat`.
