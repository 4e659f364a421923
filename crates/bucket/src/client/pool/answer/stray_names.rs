//! Removing from a listing the names that `object_store` cannot represent.
//!
//! Other tools leave such names, as when they create a folder. `object_store` fails a whole page
//! for `a//` or `a/../b`, and reports the folder `a/` as the object `a`. Tidemark stores no such
//! name, so they are ignored like any other foreign one.

use std::borrow::Cow;

use object_store::path::Path;

/// The XML elements that list an object or a folder: how each starts and ends, how its name
/// starts, and how the name should end. The first two are those of S3 and Google, the rest Azure's.
const ENTRIES: [[&str; 4]; 4] = [
    ["<Contents>", "</Contents>", "<Key>", ""],
    ["<CommonPrefixes>", "</CommonPrefixes>", "<Prefix>", "/"],
    ["<Blob>", "</Blob>", "<Name>", ""],
    ["<BlobPrefix>", "</BlobPrefix>", "<Name>", "/"],
];

/// A page of a listing, without its stray names.
pub fn remove(page: &str) -> Cow<'_, str> {
    let mut strays = Vec::new();
    for [start, end, name_start, suffix] in ENTRIES {
        for (at, _) in page.match_indices(start) {
            let Some((entry, _)) = page[at..].split_once(end) else { break };
            let name = entry.split_once(name_start).and_then(|(_, rest)| rest.split_once('<'));
            if name.is_some_and(|(name, _)| is_stray(name.strip_suffix(suffix).unwrap_or(name))) {
                strays.push(at..at + entry.len() + end.len());
            }
        }
    }
    if strays.is_empty() {
        return page.into();
    }
    strays.sort_unstable_by_key(|stray| stray.start);
    let (mut kept, mut from) = (String::new(), 0);
    for stray in strays {
        kept += &page[from..stray.start.max(from)];
        from = stray.end.max(from);
    }
    (kept + &page[from..]).into()
}

fn is_stray(escaped: &str) -> bool {
    match quick_xml::escape::unescape(escaped) {
        Ok(name) => !Path::parse(&name).is_ok_and(|path| path.as_ref() == name.trim_ascii_end()),
        // S3 also lists characters that XML does not allow. Any other error must fail the page.
        Err(error) => matches!(error, quick_xml::escape::EscapeError::InvalidCharRef(_)),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stray_names_of_azure_are_removed() {
        let [folder, object] =
            ["<BlobPrefix><Name>a/b/</Name></BlobPrefix>", "<Blob><Name>a &amp; b/c</Name></Blob>"];
        let strays = "<Blob><Name>a/b/</Name></Blob><BlobPrefix><Name>a//</Name></BlobPrefix>";
        let page = [strays, folder, strays, object].concat();
        assert_eq!(super::remove(&page), [folder, object].concat());
    }
}
