# The baseline of a million subscribers

**Questions for real machines.** Where does the time of `subscribers.toml` go on 32 machines with 8 cores, before any speed work, and does the run survive the loss of
a machine with the digest of a one-machine run? What do compact regions gain by themselves, on 16 and on 32 machines? Stalls of shared machines decide both, and one
machine cannot show them.
