# A gateway's page passed for a file in a bucket

**How it showed.** `export --to az://…` said "Exported" with nothing stored. `import` and `load` succeeded with 6 of 1,000 rows, after a page had answered the HEAD.

**Cause.** A user's file went through the plain client of `object_store`, which goes by the status alone.

**Fix.** That client's successful answers must have the store's form (`pool/answer/user_file.rs`). Each part of a download must report the same size of the object.

**Test.** `export_to_azure_takes_a_gateway_page_for_stored.py` and `gateway_page_cuts_a_loaded_object_short.py`, in `testing/known-bugs/fixed`.

**Cost.** An object that is stored with the type `text/html` cannot be loaded.

**Found by** an independent test of the operator's tools.
