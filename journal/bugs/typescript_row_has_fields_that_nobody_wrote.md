# In TypeScript, every row seemed to have a field called `constructor`

**How it showed.** `row.counters[name]` was a function for such a name, where the types promise `undefined`.

**Cause.** The three objects of a row inherited from `Object`.

**Fix.** They have no prototype.

**Test.** `test_javascript_gets_its_own_values_back_and_no_others`.

**Cost.** They have no `hasOwnProperty` either. `Object.hasOwn` works.

**Found by** an independent test of the clients.
