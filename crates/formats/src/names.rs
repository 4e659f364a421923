//! Making the name of a column or a property into that of a field. No I/O.

use std::borrow::Cow;

use tidemark_crdt::{check_name, limits};

/// `name` itself if a field may have it. Otherwise its words in ASCII, joined with `_`, which are
/// none if it has only signs.
pub(crate) fn field_name(name: &str) -> Cow<'_, str> {
    if check_name("field", name).is_ok() {
        return name.into();
    }
    let ascii = deunicode::deunicode(name);
    let is_refused = |it: char| check_name("field", it.encode_utf8(&mut [0; 4])).is_err();
    let mut joined = Vec::from_iter(ascii.split(is_refused).filter(|it| !it.is_empty())).join("_");
    joined.truncate(limits::NAME);
    joined.into()
}
