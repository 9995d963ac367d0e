# TCP misses the tolerance of its validation in two cases (open)

**Found by** the validation against Linux.

**Symptom.** CUBIC with random handovers has 31.3 Mbit/s, 14.7% above the 27.3 measured with Linux on a busy machine. BBR with `least_loaded` and two-way traffic is 10.9% below.

**State.** No fix was attempted, and the cause is unknown. The kernel's flows run in real time, and no quiet machine was available to repeat them.
The fix of [the timestamps](043-tcp-timestamps.md) leaves the first figure unchanged.

**Tests.** `test_cubic_with_random_handovers_agrees_with_linux` is expected to fail.
