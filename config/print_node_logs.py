"""Print the ends of the node logs of failed tests, and their thread dumps. CI keeps nothing but its output.

Usage: print_node_logs.py TEMPORARY_DIRECTORY [MODULE_TARGET_DIRECTORY]

A test that passes deletes its files in the temporary directory. Process tests keep theirs in `runs` of the target
directory, and Surefire's reports tell which of them failed.
"""

import sys
from collections import Counter, deque
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

MAX_FILE_COUNT = 60
MAX_LINE_COUNT = 30
MAX_LINE_LENGTH = 300
MAX_FRAME_COUNT = 3


def find_failed_runs(target_directory: Path) -> Iterator[Path]:
    """Yields the run directories that a failure names, or else all those of its class."""
    class_names = {file.parent: file.read_text() for file in target_directory.resolve().glob("runs/*/test-class.txt")}
    for report in target_directory.glob("surefire-reports/TEST-*.xml"):
        for case in ElementTree.parse(report).iter("testcase"):
            for failure in (*case.findall("failure"), *case.findall("error")):
                runs = [run for run, class_name in class_names.items() if class_name == case.get("classname")]
                yield from [run for run in runs if f"{run}\n" in (failure.text or "")] or runs


def summarize_threads(dump: str) -> list[str]:
    """Counts the threads by their innermost frames in this project's code."""
    stacks: Counter[str] = Counter()
    for thread in dump.split("\n\n"):
        frames = [line.rsplit("(", 1)[-1].rstrip(")") for line in thread.splitlines() if " org.gngtree." in line]
        stacks[" < ".join(frames[:MAX_FRAME_COUNT])] += 1
    return [f"{count} x {stack}" for stack, count in stacks.most_common() if stack]


def print_file(file: Path) -> None:
    print(f"--- {file}")
    with file.open(errors="replace") as text:
        for line in summarize_threads(text.read()) if file.name == "threads.txt" else deque(text, MAX_LINE_COUNT):
            print(line.rstrip()[:MAX_LINE_LENGTH])


def main() -> None:
    temporary_directory, *target_directories = map(Path, sys.argv[1:])
    directories = {temporary_directory, *(run for target in target_directories for run in find_failed_runs(target))}
    patterns = ("*.log", "timeline.txt", "threads.txt")
    files = sorted(file for directory in directories for pattern in patterns for file in directory.rglob(pattern))
    for file in files[:MAX_FILE_COUNT]:
        print_file(file)
    if len(files) > MAX_FILE_COUNT:
        print(f"--- {len(files) - MAX_FILE_COUNT} more files are omitted")


if __name__ == "__main__":
    main()
