# Mirrors and replacement on real machines

**Question for 32 machines.** Stalls that are injected on one host have no network tail, and their workers share cores. On real shared machines, which is fastest for
`subscribers.toml`: the quietest few machines, those with replacement, or mirrors, and on how many machines? The answer sets the default.
