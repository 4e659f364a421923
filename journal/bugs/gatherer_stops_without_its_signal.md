# After a very short rollback, one replica of a large fleet went on

**How it showed.** A replica of 30 was still running 10 s after the rollback. It had taken over behind the hole, and took writes.

**Cause.** The rollback came just after the gatherer had stored a tide, and before nearly anyone had read it. All those readers found their last tide gone and no next one, and stopped. One was the gatherer's own, and that path left no signal.
The one replica that had read the tide followed the gatherer past the hole, and asked for the signal in vain.

Behind that was a second cause, in another run. The signal named the newest tide that the gatherer had missed, which it had then put back from its copy. So each reader checked its whole chain, which took over 5 s in Sydney.

**Fix.** Any reader that stops for the first reason leaves the signal (rule X4f). The gatherer's signal names the tide at which its check has failed.

**Test.** `all_of_a_large_fleet_stops_after_a_rollback_that_comes_as_soon_as_a_write_is_gathered`. The planted bug is `stuck_reader_leaves_no_signal`.

**Found by** that scenario.
