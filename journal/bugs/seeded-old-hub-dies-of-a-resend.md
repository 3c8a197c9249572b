# A hub of 0.3.0 died of a checkpoint that it had copied

## How it showed
An independent test of the core sent a gateway of 0.3.0 a removal that set `_meridian/erased`, during a roll. It then emptied an old node, which copied a new hub's checkpoint, and died of an unrelated resend.

## Cause
That of [old-marker-crashes-hubs](old-marker-crashes-hubs.md): the new hub had padded an outcome with zeros, which 0.3.0 cannot decode.

## Fix, test and cost
The same. Under 0.3.0's rules no outcome is padded, so it does not matter how a checkpoint reaches an old node.
