# A text with a comma got a file's decimals refused

**Found by** an independent test of the fix for `1.250` beside `1.234,50`.

**How it showed.** One cell such as `Bay 3,4` put every column with three decimals in doubt.

**Cause.** Any six bytes around the digits counted as a unit.

**Fix.** A word in lower case before the digits is no unit, unless they have both marks.

**Test.** `fixed/text_with_a_comma_gets_decimals_refused.py`.

**Left.** `1001,1002` and `10.100.200` can be numbers, so they still raise the doubt. The message says how to write the column.
