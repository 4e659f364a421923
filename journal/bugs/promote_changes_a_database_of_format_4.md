# `places promote` left a database of format 4 that neither program could start on

**How it showed.** The new program's command stopped the old fleet, and said that nothing was lost. An independent test of the tools found it.

**Cause.** It reads manifests without a client that checks their format. Its one check that did notice was taken for a rival's final manifest, since both give the same error.

**Fix.** The rule is now a function of the features, which the bucket's client and the promotion share. Every manifest passes it before it is frozen. A move that the old program has begun is neither finished nor undone. A forced promotion is refused too, unless the mirrors show that an upgrade has locked the old program out.

**Test.** `a_database_of_an_earlier_format_is_not_changed`.

**Cost.** If the home of a database of format 4 is lost, only the old program promotes a mirror.
