# `HINCRBYFLOAT` turned a merged double into text

**Found by** the second independent test of the clients and connectors.

**How it showed.** After an increment by 1.5, 72 of 100 random doubles were strings, and later merges into them were refused.

**Cause.** A sum was stored as text unless a double printed as the same 17 places.

**Fix.** A double stays a double, and so does a new key whose amount is one. Only text and integers keep digits that a double lacks.

**Cost.** Such a sum has about 16 digits, where Redis keeps about 19.

**Tests.** `RedisCallTest.aDoubleStaysOneWhateverIsAddedToIt`.
