# Saving a nested optional changed it

**Found by** an independent model-run test of plugins. A scheme with a declared `std::optional<std::optional<T>>` gave a digest that
depended on the checkpoint interval.

**Cause.** `StateArchive` assigned each optional after transferring it, also when saving. The assigned expression had the inner type,
so it always engaged the outer optional.

**Fix.** Only a restore changes the optional, with `reset` and `emplace`. No other fix was attempted.

**Cost.** The code is compiled into plugins, so the scheme API has version 5, and plugins must be built again.

**Test.** `StateArchiveTest.NestedOptionalIsSavedAndRestoredUnchanged`.
