# In a restored database, an erased row's key stayed for ever

**How it showed.** After three merges, the key was still in `scratch/0`. An independent test of the tools found it.

**Cause.** That object is the restore's plan, which stays so that a second run can tell that it is complete. It had a whole manifest, with the first and the last key of each file.

**Fix.** A complete restore replaces it with a plan that has no files. So does a second run, which also cleans a plan of an earlier release.

**Test.** `the_plan_of_a_complete_restore_names_no_row`.

**Cost.** One PUT.
