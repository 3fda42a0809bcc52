# Equally slow homes passed each other, so one could get ahead

**Found by** `OfferedCallStoriesTest.neitherOfTwoEquallySlowHomesGetsFarAhead`, which began to fail when c613ea6fd made acknowledgements a few bytes longer. It has no case.

**How it showed.** On links of 1 MiB/s, one of two busy homes led by four calls, where three are pulled at once.

**Cause.** Any home could pass one whose pull had taken 250 ms. On a full link every pull does, so the homes passed each other in turn, and nothing bounded the lead.

**Fix.** A home passes another only once that one's pull has also taken twice as long as its own last.

**Cost.** A home whose last call was very long waits that much longer behind a limping one, once. It was not tried on real nodes.

**Test.** That story, unchanged. With calls of 190, 195 and 215 KiB in place of its 200 it passes too, but with 205 it fails, which was not traced. So the lead is not yet shown to be bounded by three.
