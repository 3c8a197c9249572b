# A gateway brought a lost reshard back, and reads were refused for good

## How it showed

An independent test of suspected faults put every node with data back to before a reshard, and then started a gateway that had kept its folder. All turned to shards that they never had.

## Cause

That of [later-configuration-spreads](later-configuration-spreads.md).

## Fix

The same.

## Test

The same: no rule looks at what a configuration changes.

## Cost

Nothing more.
