# K1018: two process tests waited for ever for a process that had ended

**Found by** a run of all checks at `cfbb7b78`, in which `RollingUpgradeIT` and `DataDirectoriesIT` hung after killing their nodes. The product is not affected.

**Cause.** For a process that has already been reaped, `Process.onExit` polls its id. The tests start so many threads that Linux reuses its 32,768 ids during a test, and a thread dump showed each test polling an id that was no child of it.

**Fix.** The tests call `Process.waitFor`, which uses the recorded exit status. No test reproduces the reuse of an id.
