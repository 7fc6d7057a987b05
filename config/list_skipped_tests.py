"""Prints one line per skipped test in the Surefire reports that the arguments name."""

import re
import sys
from xml.etree import ElementTree


def classify_reason(reason: str) -> str:
    """Returns whether a test is opt-in, failed as expected for a known issue, or could not run."""
    # JUnit words the reason of @EnabledIfSystemProperty like this.
    if reason.startswith("System property"):
        return "OPT-IN"
    # The value of @ExpectedToFail starts with the id of a known issue.
    return "KNOWN-ISSUE" if re.match(r"(org\.opentest4j\.TestAbortedException: )?K\d+\b", reason) else "SKIPPED"


for report_path in sys.argv[1:]:
    for test in ElementTree.parse(report_path).iter("testcase"):
        for skipped in test.iter("skipped"):
            reason = (skipped.get("message") or skipped.text or "no reason given").strip().splitlines()[0]
            print(f"{classify_reason(reason)} {test.get('classname')}.{test.get('name')}: {reason}")
