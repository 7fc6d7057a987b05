# K223: a click missed its button while the dashboard loaded

**Found by** CI, in which `QueryFormIT.searchesWithoutALeader` failed in one of five runs. **Fixed.**

**Symptom.** CI kept no message. Under load, repetition 84 of the test failed with an empty answer. Its event log showed a click at y = 1639 on the background, after the Search button had moved from 1624 to 986.

**Cause.** Until it was first drawn, the timeline had a canvas's default aspect ratio, and so a height of 663 pixels. It then collapsed, which moved the panels below it. WebDriver locates an element and clicks its position in separate steps.

**Fix.** The timeline starts with height 0. Since any refresh can move an element, `Browser.clickElement` now locates it, checks that nothing covers it, and clicks it in one script.

**Cost.** The tests' clicks send no `mousedown` or `mouseup`, for which the dashboard has no handlers.

**Test.** `StatusPanelsIT.keepsTheHeightOfAnEmptyTimelineWhileItLoads`.
