# Telling releases apart

## Problem

The second release still called itself 0.1.0, so `pip install --upgrade` did nothing. Its messages had changed, but the
transport's protocol number had not. An independent check left one worker on the first release: it was admitted, shown as alive,
and made the leader log a `NullPointerException` every second.

## Options

| Option | Outcome |
|---|---|
| Raise the protocol number | Rejected: a second number that somebody must remember is the cause of the fault |
| Check the release at registration, and store it in the catalog | Rejected: a node that is already listed never registers again, and workers call each other directly |
| **Compare major and minor numbers in the first frame of each connection** | Chosen: it covers every method, and changes no stored format |

The number has one source, `revision` in the root POM. Setuptools cannot read a POM, so `pyproject.toml` repeats it, and a test
compares the installed wheel with the program.

Both earlier releases send the same first frame, with an address but no name. They are therefore reported as "0.2.0 or older",
and named from `cluster.json`.

## What the first design missed

- A connection serves both directions, so the leader never learned the release of a node to which it had connected first.
  The listening side now answers with its own identity.
- The existing refusal logged every attempt, and a worker without a leader tries each coordinator five times a second. A
  refusal is now logged once in ten minutes. A refused node waits 5 s, because the logging of an old listener cannot be changed.

## Checked with the real programs

Three coordinators and three workers ran on one machine, and all but the named nodes were restarted on 0.3.0.

| Left running | Result |
|---|---|
| A worker of 0.1.0, or of 0.2.0 | Not alive, release "0.2.0 or older". Each coordinator logged one refusal in over 25 s |
| The leader and a worker of 0.2.0 | The new coordinators named both, and did not vote without a reply from the old coordinator |

The Raft port has no such check. By the rejoin rules, four of five coordinators can start while an old one keeps running, and
could elect it. The new nodes then find no leader until it is stopped. This case was not run.
