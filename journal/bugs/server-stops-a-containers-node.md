# `evbuf server` ended a node that wasn't its own

Status: fixed

**Found by** the tester of outside programs, a model.

**How it showed.** A starting server ended another cluster's node, whose folder had the same name inside its container.

**Cause.** Nodes were known by their command lines alone, in `cluster start` and `cluster stop` too.

**Fix.** The path must also lead to the same folder in that process. A server also leaves a node alone that was started by hand on one of its folders.

**Tests.** `ServerIT.aNodeThatWasStartedByHandIsNoOrphan` and, where user namespaces are allowed, `aServerInAContainerMayHaveDrivesOfTheSameNames`.
