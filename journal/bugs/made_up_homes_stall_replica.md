# One client's keys with made-up homes stalled a replica

**How it showed.** In `made_up_homes_stall_replica`, 7,500 waiting writes name homes that do not exist, and other clients' writes were refused.

**Cause.** At each tide, each waiting write searched a list of all named homes.

**Fix.** Since format 3, the named homes are in a map, and only live logs are named. Such writes still wait until their timeout.

**Test.** `only_live_homes_are_named_and_remembered`, in `crates/replica/src/state/recent_keys.rs`.

**Cost.** Nothing.
