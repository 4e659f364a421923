# `repair --restore-log` destroyed a saved write, and said that it was restored

**How it showed.** One of the write's two rows had been deleted since. The whole write was left out, and its last copy deleted. An independent test of the tools found it.

**Cause.** The restore sends a write under its client's dated key, so rule W10 took it for a delayed one. The command then took that refusal for an earlier answer to the client.

**Fix.** A restored key has no time of first sending, so no rule for delayed writes applies to it. A refusal leaves a write out only if it repeats another attempt's receipt, and the last line counts such writes. Any other fails the command, which then deletes nothing. The command also makes a strong read first, since a saved delete that it had not seen would overrule a restored write.

**Test.** `fixed/restore_log_drops_a_write_beside_a_delete.py`, also with `OWN=1`.

**Cost.** One strong read.
