# K95: dashboard panels that were not grey stated old or false things

**Found by** an independent model tester (dashboard).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Query, Tree and Timeline stayed in colour on a dead node | Only the card that made a request turned grey | So do the cards that show its data | `marksThePanelsThatShowTheDataOfAFailedRequest` |
| "No build is running or committed" without a leader | An unknown list counted as empty | The timeline waits for the first list | `saysNothingAboutBuildsThatItCouldNotList` |
| "1 running" above two running builds | A constant | They are counted | `countsEveryRunningBuild` |
| A removed worker was still named for a shard | The tree was never read again | The shown node is polled | `followsTheWorkersOfTheShownShard` |
| A hung shard turned four other panels grey, and not the tree | Its children's requests took all six connections | Two at a time, after the node is drawn; the tree has its own grey state | `blamesOnlyTheTreeForItsUnansweredRequests` |
| A build of 581 ms showed tasks until 31.9 s | A repair was recorded under the build | Work for a finished build is not recorded | `StatusReportsTest.profileOmitsALaterRepair` |
| With two windows and no leader, searches took 6 to 12 s | Inferred: the windows' waiting polls took all six connections | All windows retry one failed panel at a time | `QueryFormIT.searchesWhileThePanelsWaitForALeader` |

The tests without a class are in `StatusPanelsIT`.

**Cost.** One more request every 3 s while a node within a shard is shown. A failed panel can stay grey for as long as another one's retry waits, at most 40 s.
