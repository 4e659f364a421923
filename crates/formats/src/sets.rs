//! Reading the members of a set from a cell.

use serde_json::value::RawValue;

const SEPARATORS: [char; 3] = [',', ';', '|'];
const BRACKETS: [(char, char); 3] = [('{', '}'), ('[', ']'), ('(', ')')];
const QUOTES: [char; 2] = ['"', '\''];

/// The JSON array for a trimmed `cell`, which is one already or else a plain list.
///
/// Other programs put brackets around a list, and quotes around its members. Those could also belong to
/// the members, so such a cell is refused. So is a second kind of `separator` in a column, since either
/// kind may be part of a member, as in `Smith, John; Doe, Jane`.
pub(crate) fn members(cell: &str, separator: &mut Option<char>) -> Result<String, String> {
    if cell.starts_with('[') {
        let array: &RawValue = serde_json::from_str(cell).map_err(|_| "is no JSON array")?;
        return Ok(array.get().replace(['\r', '\n'], " "));
    }
    let members = Vec::from_iter(cell.split(SEPARATORS).map(str::trim).filter(|it| !it.is_empty()));
    let any = |is_so: &dyn Fn(&str) -> bool| members.iter().any(|it| is_so(it));
    let encloses_several = |(open, close): (char, char)| {
        any(&|it| it.rfind(open) > it.rfind(close)) && cell.rfind(close) > cell.find(open)
    };
    let quotes_one = |quote| {
        any(&|it| it.starts_with(quote))
            && any(&|it| it.ends_with(quote))
            && cell.matches(quote).count() > 1
    };
    if cell.starts_with('{')
        || BRACKETS.into_iter().any(encloses_several)
        || QUOTES.into_iter().any(quotes_one)
    {
        return Err(format!(
            "has `{cell:.50}`, whose brackets or quotes may or may not belong to the members; write \
             the set as a JSON array, or as a plain list such as `a,b`"
        ));
    }
    for found in cell.chars().filter(|it| SEPARATORS.contains(it)) {
        let first = *separator.get_or_insert(found);
        if found != first {
            return Err(format!(
                "has `{cell:.50}`, and both {first:?} and {found:?} in its column, so either may \
                 belong to a member; use one of them, or write the sets as JSON arrays"
            ));
        }
    }
    Ok(serde_json::to_string(&members).expect("any texts are a JSON array"))
}
