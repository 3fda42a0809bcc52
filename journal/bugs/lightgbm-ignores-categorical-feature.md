# A differing `categorical_feature` was ignored

**Found by** the independent test of the clients and connectors (`lightgbm-ignores-categorical-feature`).

**How it showed.** A second training under one name, with `Dataset(categorical_feature=[0])`, silently returned the first, numeric model. Ranks that
disagreed on it got no error either.

**Cause.** The ranks compared the Dataset's parameters, into which LightGBM moves this setting only later.

**Fix.** It is among the terms that the ranks and reruns must share.

**Tests.** `test_categorical_features_must_be_those_of_the_other_ranks_and_the_first_run`.
