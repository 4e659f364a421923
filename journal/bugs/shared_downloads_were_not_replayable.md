# A seed did not fix a run with shared downloads

**Found by** a developer, whose runs of `backlog::so_it_is_in_a_quorum` passed with the seed that had failed in CI.

**How it showed.** Two traces of one seed parted at the first slow download of a large tide.

**Cause.** Requests that share a download waited on a `watch` channel. Tokio wakes its waiters in a random order, which no seed fixes.

**Fix.** They wait on a `Notify`.

**Test.** A unit test in `shared_body.rs`. Other `watch` channels remain, and were not examined for several waiters.
