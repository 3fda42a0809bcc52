# An upgrade still lost pipelined writes if many large ones ran at once

**Found by** the independent test of the nodes' fixes.

**How it showed.** 24 connections sent pipelines of 45 KB to one group of 0.3.0. The upgrade lost 324 of 2,160 confirmed increments.

**Cause.** [The replay](upgrade-loses-pipelined-writes.md) remembered only 256 KiB of refused holds, and forgot some whose `run` was still to come.

**Fix.** At first, holds of the last two seconds were kept up to 8 MiB. The replay now [reads ahead](upgrade-reorders-pipelines.md), and keeps none.

**Test.** `OldPipelinesTest.aHoldIsFoundGrantedHoweverLongItLasted`.
