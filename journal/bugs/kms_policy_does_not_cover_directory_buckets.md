# The policy for a KMS key allowed nothing for a directory bucket

**How it showed.** By reading the policy. It was not tried on AWS, before or after the fix.

**Cause.** A directory bucket's encryption context is its own ARN.

**Fix.** The policy names that ARN, and the service `s3express`.

**Test.** `testing/known-bugs/fixed/kms_policy_does_not_cover_directory_buckets.py`, which only reads the policy.

**Cost.** None.

**Found by** an independent comparison of the code with the stores' documents.
