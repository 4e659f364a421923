# `import` could not read Google's gzip encoding

**How it showed.** An object from `gsutil cp -Z` had no size and no ranges.

**Cause.** Google unpacks such an object unless the request accepts gzip.

**Fix.** Reads of a user's file from Google accept gzip, and get the stored bytes.

**Test.** `fixed/import_reads_googles_gzip_encoding.py`, against an imitation. Google's real store was not tried.

**Found by** an independent test.
