# Fixed bugs

- [Concurrent submissions with one key destroyed the accepted run](001-concurrent-key.md)
- [A filtered deletion removed runs that no longer matched](002-delete-by-state.md)
- [An old record in etcd overrode the history](004-old-record-overrides-history.md)
- [Committed time fell after a short cut of the leader](005-committed-time-falls.md)
- [Commit markers were lost together with etcd](012-markers-lost-with-etcd.md)
- [A failed recomputation replaced the end state](013-recomputation-replaces-end-state.md)
- [A drain returned while output had one other copy](014-drain-with-one-copy.md)
- [An argument in brackets was parsed as a list](015-bracketed-argument.md)
- [Ended runs of an earlier model version were never recomputed](017-earlier-runs-not-recomputed.md)
- [An empty option value consumed the next argument](023-empty-option-value.md)
- [Numeric options were read as octal, or as 0 when empty](045-octal-and-empty-numbers.md)
- [A new leader retried an outdated marker without end](067-marker-adoption-hangs.md)
- [Concurrent drains left one active node](101-concurrent-drains.md)
- [A delayed submission recreated a deleted run](102-delayed-submission.md)
