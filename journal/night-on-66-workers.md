# The night on 66 workers, change by change

## The question for separate machines

Which changes shorten a night where TLS, the tunnel, the collector and the queries share one core with the build, and where the machines differ in speed? The last redesign gained 2.6x on one machine and nothing on 400,
so one machine cannot answer. 66 workers are the smallest cluster that uses relays, broadcasts and prefetched replies, as 400 do. Each has 5 million rows, as at full size.
