# K11: five faults of the dashboard

From the project's own records; an independent model tester (dashboard) saw the first four again.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A radius answer of over 1,000 hits omitted the nearest rows | A page holds the smallest ids | After a full page the form asks the same version for 1,000 neighbours, all of which lie within the radius | `QueryFormIT.listsTheNearestHitsOfALargeRadius` |
| A radius of `1,000` was read as 1 | Every comma counted as a decimal comma | It is refused as ambiguous | `QueryFormIT.refusesARadiusThatMayHaveAThousandsSeparator` |
| A recreated dataset showed its predecessor's failed build, also in `gngtree_dataset_last_build_failed` | Builds were matched by name | A dataset reports `first_build_id` | `StatusPanelsIT.omitsTheFailedBuildOfAnEarlierDatasetWithTheSameName`, `MonitoringTest`, `RecreatedDatasetTest` |
| An incomplete profile was never fetched again | Only running builds were polled | It is requested again at doubling intervals, up to a minute | `StatusPanelsIT.requestsAnIncompleteProfileAgain` |
| Stragglers can be missed | Not reproduced. The page applies the documented thresholds, and [spans carry no row counts](dashboard-diagnosis.md) | None | |

**Cost.** A second query for a large radius, and one profile request a minute while a selected build's profile stays incomplete.
