# A run failed if one machine loaded the scenario later than another

**Found by** an independent model-run test of the queue.

**Symptom.** "Crashed 5 times ... its peer is silent", although the peer sent heartbeats to the leader throughout.

**Cause.** A machine measured a peer's silence from the moment at which it had itself finished loading.

**Fix.** The leader ignores the silence of a peer that has not yet started its workers. That peer's own heartbeats still show if it dies.

**Cost.** None.

**Tests.** `PeerThatIsStillLoadingIsNotSilent`.
