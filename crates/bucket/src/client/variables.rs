//! The environment variables that give a bucket its endpoint and its credentials.
//!
//! `TIDEMARK_PLACE_LONDON_AWS_REGION` replaces `AWS_REGION` for the place `london`. Several variables
//! can decide one thing, so a place that sets any of a [`Group`] inherits none of it. Otherwise the
//! usual session token would be sent along with a place's own key, to another company's store.

use std::collections::BTreeMap;
use std::str::FromStr;

use crate::format::PlaceInfo;

/// The clouds' variables that lack their cloud's prefix, and what each stands for.
const ALIASES: [(&str, &str); 2] =
    [("SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT"), ("IDENTITY_ENDPOINT", "AZURE_MSI_ENDPOINT")];

/// The variables that apply to one bucket.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Variables(BTreeMap<String, String>);

/// Variables of one cloud that are overridden together.
#[derive(PartialEq, Eq)]
enum Group {
    Endpoint,
    Region,
    Credentials,
}

impl Variables {
    /// This process's variables for `place`, or the usual ones.
    pub fn of(place: Option<&str>) -> Self {
        let all = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Self::among(&all.collect(), place)
    }

    pub fn among(all: &BTreeMap<String, String>, place: Option<&str>) -> Self {
        let mut variables = below(all, "");
        if let Some(place) = place {
            let own = below(all, &PlaceInfo::variable_prefix(place));
            let groups = Vec::from_iter(own.keys().filter_map(|name| group_of(name)));
            variables.retain(|name, _| group_of(name).is_none_or(|it| !groups.contains(&it)));
            variables.extend(own);
        }
        Self(variables)
    }

    pub fn set(&mut self, name: &str, value: &str) {
        self.0.insert(name.into(), value.into());
    }

    /// Gives `builder` each setting whose variable begins with `prefix`.
    pub fn configure<B, K: FromStr>(
        &self,
        prefix: &str,
        builder: B,
        set: fn(B, K, String) -> B,
    ) -> B {
        let of_cloud = self.0.iter().filter(|(name, _)| name.starts_with(prefix));
        of_cloud
            .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
            .fold(builder, |builder, (key, value)| set(builder, key, value.clone()))
    }
}

/// The variables that begin with `prefix`, without it.
fn below(all: &BTreeMap<String, String>, prefix: &str) -> BTreeMap<String, String> {
    let mut found: BTreeMap<_, _> = (all.iter())
        .filter_map(|(name, value)| Some((name.strip_prefix(prefix)?.to_owned(), value.clone())))
        .collect();
    for (alias, name) in ALIASES {
        if let Some(value) = found.remove(alias) {
            found.entry(name.into()).or_insert(value);
        }
    }
    found
}

/// The cloud and the group of the variable `name`.
fn group_of(name: &str) -> Option<(&str, Group)> {
    const OF_CREDENTIALS: [&str; 8] = [
        "KEY",
        "TOKEN",
        "CREDENTIAL",
        "ROLE",
        "CLIENT_",
        "SERVICE_ACCOUNT",
        "SKIP_SIGNATURE",
        "AZURE_CLI",
    ];
    let (cloud, setting) = name.split_once('_')?;
    let group = match setting {
        "ENDPOINT" | "ENDPOINT_URL" | "ENDPOINT_URL_S3" | "STORAGE_ENDPOINT" => Group::Endpoint,
        "REGION" | "DEFAULT_REGION" => Group::Region,
        // These are keys for encryption.
        _ if setting.starts_with("SSE_") => return None,
        _ if OF_CREDENTIALS.iter().any(|word| setting.contains(word)) => Group::Credentials,
        _ => return None,
    };
    Some((cloud, group))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_that_sets_one_of_a_group_inherits_none_of_it() {
        let all = [
            ("AWS_ACCESS_KEY_ID", "usual"),
            ("AWS_SECRET_ACCESS_KEY", "usual"),
            ("AWS_SESSION_TOKEN", "usual"),
            ("AWS_ENDPOINT_URL_S3", "usual"),
            ("AWS_REGION", "usual"),
            ("AWS_SSE_KMS_KEY_ID", "usual"),
            ("TIDEMARK_PLACE_EU_WEST_AWS_ACCESS_KEY_ID", "own"),
            ("TIDEMARK_PLACE_EU_WEST_AWS_ENDPOINT_URL", "own"),
            ("TIDEMARK_PLACE_EU_AWS_DEFAULT_REGION", "own"),
            ("TIDEMARK_PLACE_EU_AZURE_STORAGE_ACCOUNT_KEY", "own"),
        ];
        let all = all.map(|(name, value)| (name.into(), value.into())).into();
        let of = |place| {
            let Variables(variables) = Variables::among(&all, Some(place));
            let show = |(name, value)| format!("{name}={value}");
            Vec::from_iter(below(&variables, "AWS_").into_iter().map(show)).join(" ")
        };
        assert_eq!(
            of("eu-west"),
            "ACCESS_KEY_ID=own ENDPOINT_URL=own REGION=usual SSE_KMS_KEY_ID=usual"
        );
        assert_eq!(
            of("eu"),
            "ACCESS_KEY_ID=usual DEFAULT_REGION=own ENDPOINT_URL_S3=usual SECRET_ACCESS_KEY=usual \
             SESSION_TOKEN=usual SSE_KMS_KEY_ID=usual"
        );
    }
}
