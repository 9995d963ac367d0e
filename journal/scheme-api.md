# The scheme interface and plugins

## Problem

A scheme's author should not have to think about processes, yet every result must be the same on any layout and after
any restart. Each decision below closes one way to break that by accident.

| decision | rejected alternative | why |
|---|---|---|
| one `declare_state` lists the members for saving and restoring | two functions, or cereal | two lists drift apart, and a plugin should need only the standard library |
| unordered containers in state fail to compile | accept them | a restore changes their iteration order |
| the per-packet half runs on its own instance | share the planning instance | workers are forked before the first plan, so what they saw of the planning state could depend on restarts |
| a registry belongs to one scenario | one registry per process | a sweep loads several scenarios, whose plugins may use the same name |
| the plugin's build fails if it imports `sin`, `log` and so on from libm | leave it to `plugin test` | the fault shows only between different processors, and that test runs on one |
| the package is header-only, and the program exports the functions | a shared library of the interface | nothing needs to be found at load time in a relocated copy or on a cluster node |

## `plugin test`

Planning runs once per machine whatever the process count, so other layouts alone cannot reveal a static counter in the
planning half; a restart does. Stopping a run from its progress callback would land on a different epoch each time, or
after the end of a short run. The test therefore runs one epoch at a time and resumes. State hidden in the per-packet
half is per process, so both the restarts and the random partition reveal it.

A hop is stored in the epoch of its arrival, and rows are ordered by flow. The first differing row is thus often a
consequence. The test reports the unmatched link, hop or packet with the earliest decision time instead.

## File options

A plugin that opened its own weights had an input that no hash covered, so a sweep mixed runs from before and after the
file changed. The difficulty is that only the plugin knows which options are files, while `compare` and `verify` reload
stored scenarios and must not execute the plugins in them. These designs were weighed; only the last was built.

| design | fault |
|---|---|
| an option whose name ends in `_file` is a file | changes the meaning of existing string options, such as the path of a log |
| bundle every string that names an existing file | the same, and the inputs would depend on unrelated files |
| `weights = { file = "w.bin" }` in the scenario | every user repeats what the plugin knows, and other paths are plain strings |
| a second step after `load_scenario` | each caller can forget it |
| the loader asks the plugins, and a bundle answers for itself | none found |

The file's name in the bundle depends on the option's key as well as its path. With the path alone, a string option
that equals `terminals.file` would turn into a file when the run is reloaded. A scheme gets the bytes and no usable path,
so it cannot read a version other than the one that was hashed.

## Schemes that no built-in one resembles

Every built-in scheme gives a router a next hop only if the whole path exists. The load prediction relied on that, checked
the first hop alone, and crashed on a plugin with a dead end. The three walks along routes now share one cursor.
`tests/system/arbitrary_schemes.cpp` draws among all legal choices. On 123 random scenarios the engine agreed with the
reference simulator, so no second fault of this kind appeared.

The first test produced no `ttl_expired` in 24 scenarios. The guess that dead ends caught the packets first was not
enough: epochs without dead ends changed nothing for those seeds. 255 hops take seconds, and most random epochs are
milliseconds. The test now includes three scenarios with long epochs, and asserts that the outcome occurs.
