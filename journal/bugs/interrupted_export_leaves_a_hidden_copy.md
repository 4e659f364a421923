# An interrupted export left a hidden copy of the rows

**How it showed.** Each `export --to FILE` that got a signal left a `.partial` file.

**Cause.** Only a destructor removed the temporary file.

**Fix.** The file has no name until it is whole and on the disk. It then has a temporary one until the rename.

**Test.** `a_file_has_no_name_until_it_is_whole_so_a_killed_export_leaves_nothing`.

**Cost.** Where an open file cannot be given a name, as on NFS or macOS, it is copied at the end. A kill during that copy still leaves a `.partial` file.

**Found by** an independent test of the operator's tools.
