# The board showed another depot's loads, and another driver

**How it showed.** With a paused replica, a change of depot left the old loads under the new name. A reload made every driver Ann. An empty name could claim, and a phone broke words into single letters.

**The cause.** The table changed only when an answer came, and nothing said that one was awaited. The form had a default name, and kept nothing. Seven columns shared any width.

**The fix.** A change of depot empties the table, and a notice stays until the answer comes. The board starts again whenever a region goes off or on, since a paused replica's watch looks alive for 12 s.
Each tab keeps its choices, there is no default name, and a narrow screen has a card for each load. A row of over 64 MiB, which used to vanish, is named.

**The tests** are in `crates/tidemark/tests/web/test_board.py`.

**The cost.** A new watch and a query each time that a region goes off or on.

**Found by** an independent test of the clients, in Chromium.
