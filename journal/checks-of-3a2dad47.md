# Independent tests of `3a2dad47`, and of its fixes

Each tester had the manual and the promises, and ran real processes on one machine. [The bugs](bugs/README.md) has a file for each find that was fixed, and [the known issues](../README.md#known-issues) have the others.

## The release

Three testers had about 40 minutes each. They found 25 bugs: 5 in the core, 10 in the tools and 10 in the clients.

The losses among them were a rebuilt tide with another order, a delete with `not_deleted_since` that erased a new row, and promotions that passed over a lost tide or left writes out.
Two finds are open: the clients' spelling of numbers, and a live query whose URL takes over 64 KiB.

## The fixes

Four more testers tried the fixes, and found 17 bugs. Some were made by a fix:

- Healthy buckets were replaced beside a slow one.
- `verify` called a sound large row corrupt, since a stored size had changed.
- A start was refused after a repair and 17 takeovers.

No tester has tried the fixes of these 17.

## What was not done

There was no run on more than one machine. [The cost](cost-of-fixes.md#the-fixes-since-3a2dad47) was measured before the last fixes.
