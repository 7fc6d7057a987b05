# The night at full size

## The questions for separate machines

On 66 workers a night of 0.5.0 takes 55 s, and on 400 with the same rows per worker 79 to 101. That difference is as large as all that is left of the target.

1. Which costs grow with the workers, and which of the changes fail there? Above 256 machines the network also delays the first packet to a peer, so 300 workers with 1.5 billion rows are the smallest cluster that can tell.
2. How do the finished changes compare with 0.5.0 at 2 billion rows on the same 400 machines, also with prints and with the loss of 5% of the workers and the leader?

A third question needs only 30 workers with 10 million rows each: do the nights and the queries survive two dead workers, two slow ones, and an overload? One machine's page cache and free network hide the costs that cause the collapse.
