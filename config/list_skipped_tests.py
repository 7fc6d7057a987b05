"""Prints one line per skipped test in the Surefire reports that the arguments name."""

import sys
from xml.etree import ElementTree

for report_path in sys.argv[1:]:
    for test in ElementTree.parse(report_path).iter("testcase"):
        for skipped in test.iter("skipped"):
            reason = (skipped.get("message") or skipped.text or "no reason given").strip().splitlines()[0]
            # JUnit words the reason of @EnabledIfSystemProperty like this.
            kind = "OPT-IN" if reason.startswith("System property") else "SKIPPED"
            print(f"{kind} {test.get('classname')}.{test.get('name')}: {reason}")
