# A byte-order mark gave misleading messages

**Found by** the second independent test of the clients and connectors.

**How it showed.** A token was "missing or wrong", a key was "no PKCS #8 key", and a setting was unknown. A comment in Latin-1 gave an exception with no file's name.

**Cause.** Each file had its own reader, and only one dropped the mark.

**Fix.** `TextFile` reads them all, and Python reads them as `utf-8-sig`.

**Tests.** `CredentialFilesTest`, `NodeSettingsTest` and `test_a_byte_order_mark_changes_nothing`.
