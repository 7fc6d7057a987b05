# The final run of 0.6.0 at full size

**Question.** Since the [last run on 400 workers](night-at-full-size.md), memory reservations, hedging, the replacement of holders and the choice of copysets have changed. Does a night at 2 billion rows still finish in that time with exact answers,
also when it loses 5% of the workers and the leader, and where does its time go? Only 400 separate machines have that fan-out, and the spread of their speeds.
