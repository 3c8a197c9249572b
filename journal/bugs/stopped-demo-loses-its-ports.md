# A stopped demo lost its ports to other tests

**Found by** CI, on a new machine.

**How it showed.** `restoring::copies_are_noticed…` resumed its demo, and a node stopped with "cannot listen on 127.0.0.1:34213: Address already in use".

**Cause.** A demo holds its ports only while it runs. Four tests stop one and resume it, while ten other tests ask the kernel for any port. One of those was given this port, and held it without yet listening.
The resumed demo could therefore bind it too, and took it for free. A demo whose configuration has changed cannot move to other ports at all, and stops with "a port that this cluster needs is now in use".
`nodes::a_machine_joins_takes_a_share_and_lets_another_go` ends with such a resume. That is very likely its [earlier failure](../tests-that-fail-now-and-then.md#polling-took-every-port), whose message was lost.

**Fix.** Those tests hold their demo's ports from before its first start: `DemoProcess::resumable`. For that, a demo now keeps all three of a node's ports if they are free, and not only the one for clients.

**Test.** `a_resumable_demo_uses_only_ports_that_the_test_holds`, and `resume` refuses any other demo. We also ran the four tests in a network namespace, beside a program that kept listening on 900 new ports.
Before, the two tests above failed, in one run of one. After, all four passed.

**What is left.** The relay of a node that is added later has a port that the demo chooses, and that the test cannot hold. It is free for some tens of milliseconds during that one resume.
Beside the same program, that failed one run of two. The suite takes about 20 of 7,000 ports a second, so we estimate one run in 5,000.

**Cost.** None.

**Since then,** [each test has had a loopback address of its own](../tests-that-fail-now-and-then.md#an-address-for-each-test), which ends that race and replaces `DemoProcess::resumable`.
