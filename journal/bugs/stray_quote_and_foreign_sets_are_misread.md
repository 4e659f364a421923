# A stray quote still swallowed rows, and `{a,b}` gave wrong members

**How it showed.** Rows vanished into one cell if a line between two stray quotes had only spaces, or if trailing delimiters differed. PostgreSQL's `{a,b}` became the members `{a` and `b}`.

**Cause.** The check demanded that *every* line of the cell has *exactly* a row's cells. A list was split whatever it held.

**Fix.** Such a file is valid by RFC 4180, so no parser can refuse it. The rule is now that any two lines with at least a row's cells refuse the file, also in the header and with one column. Text in which a space or a line end follows each delimiter is still taken. A list with brackets around several members, or with quoted members, is refused.

**Test.** `stray_quotes_are_refused_whatever…` and `a_set_in_another_programs_notation_is_refused`, in `crates/formats`.

**Cost.** More real values of several lines are refused in files with few columns. They need JSON Lines.

**Found by** an independent test of the operator's tools.
