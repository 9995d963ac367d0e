# `StateArchive` lost members of a struct with `begin()` and `end()`

**Found by** an independent model-run test of the core.

**Symptom.** The index of a plugin's ring buffer was 0 again after each epoch boundary.

**Cause.** Every range without `clear()` was taken for an array, so only its elements were saved.

**Fix.** Only C arrays and `std::array` are saved by element. Any other such type is saved whole, or refused at compile time if it is not trivially copyable.

**Cost.** An undocumented type such as `std::valarray` needs a `declare_state` of its own.

**Test.** `IterableStructKeepsAllItsMembers`.
