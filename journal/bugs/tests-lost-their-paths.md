# Four paths had no test

**Found by** the review of the tests' changes since 0.3.0, and by [planting bugs](../identity.md).

| Path | Why it had none | Its test |
|---|---|---|
| A relay drops a total that would fit no packet. | The story's calls are no longer added up, and we found no others that grow so far. | `RelayOverloadTest.aTotalThatWouldFitNoPacketIsDroppedAndItsMembersRunAllTheSame`, with a total of its own |
| The file `newest-N` is lost. | The random harm passed over empty files. | `DamageTest` draws it again, and has a case for it. |
| A late founder makes no replicas. | Its peers refuse them at once. | `IdentityStoriesTest.aFounderThatComesTooLateMakesNoEmptyReplicas` |
| A packet's receiver is checked. | It takes two processes at one address. | `IdentityStoriesTest.entriesThatWereMeantForAnotherProcessOfTheNodeAreNotTaken` |

All but the second were seen to fail with their bugs planted.
