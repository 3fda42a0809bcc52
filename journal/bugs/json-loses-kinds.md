# JSON output showed bytes, NaN and sparse vectors as other values

**Found by** the second independent test of the clients and connectors.

**How it showed.** Bytes printed as text, and were stored as text when a script passed them back.

**Cause.** Only arrays had a tagged form, and the rest was left to Jackson.

**Fix.** `TaggedJson` writes and reads a tag for each. A list of numbers still prints as a vector does, since scripts read both as lists.
**Cost:** scripts that read bytes from JSON must look under `$bytes`. `CommandsIT.partiesGatherAndBroadcast` expects the new form.

**Test.** `ValueTextTest.aValueIsPrintedAsItIsTyped` and `jsonKeepsAVectorThatIsNotFinite`.
