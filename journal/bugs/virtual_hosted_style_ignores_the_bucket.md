# A mirror and a backup were stored in the home's own bucket

**How it showed.** With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST=true` and an endpoint, a mirror and a backup for `s3://spare` landed in the home's bucket, and `s3://staging/db` opened the live database.

**Cause.** `object_store` then takes the endpoint for the bucket's own address, and drops the name.

**Fix.** Such an endpoint's host must begin with the bucket's name.

**Test.** `a_virtual_host_is_used_only_for_its_own_bucket`.

**Found by** an independent test of the clients and connectors.
