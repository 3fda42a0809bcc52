# A flood over many connections held up other runs

**Found by** the reading of the project's own admissions (A75).

**How it showed.** Beside 500 connections with 30 small calls each, another run's call took 511 ms instead of 8, in the simulator.

**Cause.** Only a connection with over 32 calls under way had to make way.

**Fix.** The connections of a relay's busiest namespace make way from their fourth call on. The call now takes 35 ms. [The design's entry](../floods.md) has the figures, and the attempt at floods of long values, which is still open.

**Cost.** That flood made 6% fewer calls. A run that is alone pays nothing.

**Test.** `FloodStoriesTest.norIfTheyComeOverManyConnections`.
