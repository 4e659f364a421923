# The console cut rows without a mark

**How it showed.** Fields after the 24th and members after the 20th vanished. Long keys that differed at the end looked alike.

**The cause.** Two limits had no mark, and the style sheet cut every cell at 320 pixels. HTML also folds spaces, so `a` and `a ` looked alike, as did an empty string and no value.

**The fix.** The limits are 100 and 30, and the rest is counted. Keys, names and members wrap. Text with unseen characters is quoted, and fields that share a name show their kinds.

**The tests** are in `crates/tidemark/tests/web/test_console_limits.py`.

**The cost.** Taller lines.

**Found by** an independent test of the clients, in Chromium.
