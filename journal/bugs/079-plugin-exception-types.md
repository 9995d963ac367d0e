# `throw "text"` in a plugin aborted the program

**Found by** an independent model-run test of the connectors.

**Symptom.** In a constructor it aborted the client. In any other function it counted as a crash, and the message named only signal 6. An exception
in `declare_state` lacked the scheme, and one in `choose_port` lacked the node.

**Cause.** The callers of a scheme caught only `std::exception`, and some had no handler.

**Fix.** They catch every type, and `describe_current_exception` gives its text or its type. `describe_scheme` and
`declare_state` have handlers too. An exception of a static initializer cannot pass through `dlopen`, which would keep its lock. So the private copy of the library
declares no initializers, and the loader calls them after `dlopen` has returned. Those of a library that the plugin links still run inside `dlopen`.

**Cost.** None.

**Tests.** `test_exception_is_reported_with_its_context`.
