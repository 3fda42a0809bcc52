# Java could not parse the token of a namespace with a line break in its name

**Found by** the second independent test of the clients and connectors.

**How it showed.** A name read from a file with Windows line ends worked from Python, but not from the command line or the Redis port.

**Cause and fix.** The dot in the token's pattern matched no line ends, and now does. Refusing such names would have left the existing ones unusable.

**Test.** `CredentialFilesTest.aByteOrderMarkChangesNothing` makes a run token for such a name.
