//! The environment variables that give a bucket its endpoint and its credentials.
//!
//! `TIDEMARK_PLACE_LONDON_AWS_REGION` replaces `AWS_REGION` for the place `london`. Several variables
//! can decide one thing, so a place that sets any of a [`Group`] inherits none of it. Otherwise the
//! usual session token would be sent along with a place's own key, to another company's store.
//!
//! A place that has only an endpoint of its own inherits the credentials. That is refused if a request
//! would then show a secret to another store.

use std::collections::BTreeMap;
use std::str::FromStr;

use xxhash_rust::xxh3::xxh3_64;

use super::urls::operator_of;
use crate::format::PlaceInfo;

const CLOUDS: [&str; 3] = ["AWS", "AZURE", "GOOGLE"];
const TOKENS: [&str; 2] = ["AWS_SESSION_TOKEN", "AWS_TOKEN"];
const CUSTOMER_KEY: &str = "AWS_SSE_CUSTOMER_KEY_BASE64";
/// The clouds' variables that lack their cloud's prefix, and what each stands for.
const ALIASES: [(&str, &str); 2] =
    [("SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT"), ("IDENTITY_ENDPOINT", "AZURE_MSI_ENDPOINT")];

/// The variables that apply to one bucket.
#[derive(Default, PartialEq, Eq)]
pub(super) struct Variables {
    values: BTreeMap<String, String>,
    /// For each cloud whose client would show a usual secret to another store, how to prevent that.
    leaks: BTreeMap<&'static str, String>,
}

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
        Self::among(&of_process(), place)
    }

    pub fn among(all: &BTreeMap<String, String>, place: Option<&str>) -> Self {
        let mut usual = below(all, "");
        // A template often sets a variable to nothing. An empty token would be sent, and refused.
        usual.retain(|name, value| !(value.is_empty() && TOKENS.contains(&name.as_str())));
        let Some(prefix) = place.map(PlaceInfo::variable_prefix) else {
            return Self { values: usual, leaks: BTreeMap::new() };
        };
        let (own, mut inherited) = (below(all, &prefix), usual.clone());
        let groups = Vec::from_iter(own.keys().filter_map(|name| group_of(name)));
        inherited.retain(|name, _| {
            !own.contains_key(name) && group_of(name).is_none_or(|it| !groups.contains(&it))
        });
        let leak = |cloud| {
            // Without credentials of its own, a client takes those of the machine's role.
            let is_credential = |(name, value): (&String, &String)| {
                group_of(name) == Some((cloud, Group::Credentials))
                    && !["", "false"].contains(&&**value)
            };
            let [here, there] = [&usual, &own].map(|it| endpoint(it, cloud).map(operator_of));
            if !groups.contains(&(cloud, Group::Endpoint)) || here.flatten() == there.flatten() {
                return None;
            }
            // A lasting key of S3 only signs, and the signature is good only at that endpoint.
            let is_set = |name| inherited.contains_key(name);
            let only_signs = cloud == "AWS"
                && is_set("AWS_SECRET_ACCESS_KEY")
                && !TOKENS.into_iter().any(is_set);
            let advice = if !own.iter().any(is_credential) && !only_signs {
                format!("the usual credentials; give it its own, in {prefix}{cloud}_*")
            } else if cloud == "AWS" && is_set(CUSTOMER_KEY) {
                format!(
                    "the usual key for encryption; set {prefix}{CUSTOMER_KEY}, to nothing if it has none"
                )
            } else {
                return None;
            };
            Some((
                cloud,
                format!("this place has an endpoint of its own, which would be sent {advice}"),
            ))
        };
        let leaks = CLOUDS.into_iter().filter_map(leak).collect();
        inherited.extend(own.into_iter().filter(|(_, value)| !value.is_empty()));
        Self { values: inherited, leaks }
    }

    /// Fails if a client of `cloud` would show a secret to a store that it was not meant for.
    pub fn check_secrets(&self, cloud: &str) -> Result<(), String> {
        self.leaks.get(cloud).cloned().map_or(Ok(()), Err)
    }

    /// Whether these and `other` set one and the same endpoint for the cloud of `url`.
    pub fn shares_endpoint_with(&self, other: &Self, url: &str) -> bool {
        let cloud = match url.split_once("://") {
            Some(("az", _)) => "AZURE",
            Some(("gs", _)) => "GOOGLE",
            _ => "AWS",
        };
        let [own, other] = [self, other].map(|it| endpoint(&it.values, cloud));
        own.is_some() && own == other
    }

    /// A hash of `url`, and of the store in which these variables make a client look for it.
    pub fn hash_with(&self, url: &str) -> u64 {
        let cloud = match url.split_once(':') {
            Some(("az", _)) => "AZURE",
            Some(("gs", _)) => "GOOGLE",
            _ => "AWS",
        };
        let store = endpoint(&self.values, cloud).and_then(operator_of).unwrap_or_default();
        let account = self.values.get(&format!("{cloud}_STORAGE_ACCOUNT_NAME"));
        let address = [&*store, account.map_or("", String::as_str), url.trim_end_matches('/')];
        xxh3_64(address.join(" ").as_bytes())
    }

    pub fn set(&mut self, name: &str, value: &str) {
        self.values.insert(name.into(), value.into());
    }

    /// Gives `builder` each setting whose variable begins with `prefix`.
    pub fn configure<B, K: FromStr>(
        &self,
        prefix: &str,
        builder: B,
        set: fn(B, K, String) -> B,
    ) -> B {
        let of_cloud = self.values.iter().filter(|(name, _)| name.starts_with(prefix));
        of_cloud
            .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
            .fold(builder, |builder, (key, value)| set(builder, key, value.clone()))
    }
}

fn of_process() -> BTreeMap<String, String> {
    std::env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
        .collect()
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

/// The endpoint that `variables` give `cloud`. Of several, the most specific has the last name.
fn endpoint<'a>(variables: &'a BTreeMap<String, String>, cloud: &str) -> Option<&'a str> {
    let is_endpoint = |name| group_of(name) == Some((cloud, Group::Endpoint));
    variables.iter().rfind(|(name, _)| is_endpoint(name)).map(|(_, value)| value.as_str())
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
        "ENDPOINT" | "ENDPOINT_URL" | "ENDPOINT_URL_S3" | "STORAGE_ENDPOINT" | "BASE_URL" => {
            Group::Endpoint
        }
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
            let variables = Variables::among(&all, Some(place)).values;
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

    #[test]
    fn no_usual_secret_is_sent_to_the_endpoint_of_another_store() {
        const KEY: &str = "AWS_SECRET_ACCESS_KEY=k";
        const OTHER: &str = "P_AWS_ENDPOINT_URL=https://other.test";
        for (variables, cloud, is_allowed) in [
            (&[KEY, OTHER][..], "AWS", true),
            (&[KEY, OTHER, "AWS_SESSION_TOKEN=t"], "AWS", false),
            (&[KEY, OTHER, "AWS_SESSION_TOKEN=t"], "AZURE", true),
            (&[KEY, OTHER, "AWS_SESSION_TOKEN=t", "P_AWS_ACCESS_KEY_ID=own"], "AWS", true),
            (&[OTHER], "AWS", false),
            (&[KEY, OTHER, "P_AWS_ACCESS_KEY_ID="], "AWS", false),
            (&[OTHER, "AWS_ENDPOINT=https://other.test/"], "AWS", true),
            (&["P_AWS_ENDPOINT=https://s3.eu-west-2.amazonaws.com"], "AWS", true),
            (&["P_AWS_ENDPOINT=https://notamazonaws.com"], "AWS", false),
            (&[KEY, OTHER, "AWS_SSE_CUSTOMER_KEY_BASE64=k"], "AWS", false),
            (
                &[KEY, OTHER, "AWS_SSE_CUSTOMER_KEY_BASE64=k", "P_AWS_SSE_CUSTOMER_KEY_BASE64="],
                "AWS",
                true,
            ),
            (&["AZURE_STORAGE_SAS_KEY=s", "P_AZURE_ENDPOINT=https://other.test"], "AZURE", false),
            (&["P_GOOGLE_BASE_URL=https://other.test"], "GOOGLE", false),
        ] {
            let pairs = variables.iter().map(|it| it.split_once('=').unwrap());
            let all =
                pairs.map(|(name, value)| (name.replace("P_", "TIDEMARK_PLACE_P_"), value.into()));
            let result = Variables::among(&all.collect(), Some("p")).check_secrets(cloud);
            assert_eq!(result.is_ok(), is_allowed, "{variables:?}");
        }
    }
}
