//! Checking the URLs of a bucket and of its store.
//!
//! A URL parser drops or rewrites parts of its input, and `object_store` ignores further parts. Two
//! URLs that differ only there would name one database, so a URL with such a part is refused.

use percent_encoding::percent_decode_str;
use url::Url;

/// Parses a bucket's URL. The error says which part would be ignored.
pub(super) fn parse_bucket(text: &str) -> Result<Url, String> {
    let url = parse_whole(text)?;
    // Azure's long form is `abfss://container@account.dfs.core.windows.net/prefix`.
    let takes_user = matches!(url.scheme(), "az" | "abfs" | "abfss");
    if url.password().is_some() || !(takes_user || url.username().is_empty()) {
        return Err("credentials belong in the cloud's environment variables".into());
    }
    if url.port().is_some() {
        return Err("the store's address belongs in a variable such as AWS_ENDPOINT_URL".into());
    }
    Ok(url)
}

/// Parses a URL to which paths will be appended.
pub(super) fn parse_whole(text: &str) -> Result<Url, String> {
    let text = text.trim_ascii();
    let url = Url::parse(text).map_err(|error| error.to_string())?;
    let is_misread = |&it: &char| {
        matches!(it, '#' | '?') || it.is_ascii_control() || (it == '\\' && url.is_special())
    };
    if let Some(found) = text.chars().find(is_misread) {
        return Err(format!("a {found:?} in a name must be written as %{:02X}", found as u32));
    }
    let is_relative = |part| matches!(&*percent_decode_str(part).decode_utf8_lossy(), "." | "..");
    if text.split('/').any(is_relative) {
        return Err("a path may not have `.` or `..` as a folder".into());
    }
    Ok(url)
}

/// Who runs the store at `url`: its origin, or `None` for the storage service of one of the clouds.
pub(super) fn operator_of(url: &str) -> Option<String> {
    const DOMAINS: [&str; 4] =
        [".amazonaws.com", ".amazonaws.com.cn", ".blob.core.windows.net", ".googleapis.com"];
    let Ok(parsed) = Url::parse(url) else { return Some(url.into()) };
    let host = parsed.host_str().unwrap_or_default();
    // Anybody can have a machine or a load balancer under Amazon's domain.
    let is_s3 = |label: &str| ["s3", "s3-fips"].contains(&label) || label.starts_with("s3express-");
    let is_rented = host.contains(DOMAINS[0]) && !host.split('.').any(is_s3);
    let is_cloud = parsed.scheme() == "https" && DOMAINS.iter().any(|it| host.ends_with(it));
    (!is_cloud || is_rented).then(|| parsed.origin().ascii_serialization())
}

#[cfg(test)]
mod tests {
    use crate::{Bucket, Env};

    #[tokio::test]
    async fn a_url_with_a_part_that_would_be_ignored_is_refused() {
        for (gateway, url, why) in [
            (None, "s3://b/depot#1/live", "%23"),
            (None, "gs://b/depot?", "%3F"),
            (None, "az://c/de\tpot", "%09"),
            (None, "https://b.s3.amazonaws.com/a\\b", "%5C"),
            (None, "s3://b/trial/../live", "`..`"),
            (None, "s3://b/trial/%2E%2e/live", "`..`"),
            (None, "s3://localhost:9000/b/live", "AWS_ENDPOINT_URL"),
            (None, "s3://trial@b/live", "credentials"),
            (Some("https://a.invalid/#b"), "s3://b/live", "%23"),
            (Some("a.invalid"), "s3://b/live", "the store's address"),
        ] {
            let bucket = match gateway {
                Some(it) => Bucket::connect_through(it, &url.parse().unwrap(), Env::system(0)),
                None => Bucket::connect(url, Env::system(0)),
            };
            let error = bucket.err().expect(url);
            assert!(error.to_string().contains(why), "{url}: {error}");
        }
    }

    #[test]
    fn usual_urls_are_accepted() {
        for url in [
            "s3://b",
            "s3://b/depot%231/v1.2/",
            "s3://b/a@b:1\r\n",
            "abfss://c@account.dfs.core.windows.net/live",
        ] {
            assert!(super::parse_bucket(url).is_ok(), "{url}");
        }
    }
}
