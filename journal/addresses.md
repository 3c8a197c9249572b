# Addresses that are not the node's own

An independent review found that a node could bind only its address in the cluster file, that it bound loopback in silence where its own name
resolved so, and that a client which dialled a balancer refused every certificate. Nothing here was measured; each choice is about safety.

**What to bind is a flag, not a field of the file.** It is a fact about one machine, and no other node needs it.

**Without TLS, the advertised address must be loopback too.** Checking only the bound address is the obvious rule. But then `--listen 127.0.0.1`
behind a forwarded port would open a node to the network without `--insecure`, which was impossible before.

**A loopback name gets a warning, not a refusal.** Such a layout can work: on one machine that mixes loopback with its own address, or through tunnels.
To refuse, a start would also have to wait for every other node's name to resolve. Binding every address instead would widen a node's exposure unasked.
The cost is that `status` shows only a node that does not answer, and the reason is in that node's log.

**Balancers' names are kept with the authority.** In the cluster file, every node would carry what only a renewal reads. Reading them back from the
old certificates needs an X.509 parser, and cannot tell a balancer from a host that a node once had. `--balancer` adds, and does not replace the list:
otherwise naming a second balancer would silently cut off the clients of the first.

**Every gateway gets every name, and no other node gets any.** Names for each region would be narrower, but a balancer that fails over to another region
needs them all. Nodes recognise each other by a name under `.node.meridian.invalid`, so such names and wildcards are refused. So is any node's `api` host:
the commands check that name before they send an administrator's token. A balancer on a node's own machine therefore needs a name of its own.
