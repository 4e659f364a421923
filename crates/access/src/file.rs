//! The token file: lines of `ROLE TOKEN [name=NAME] [table=T[,T…]] [prefix=P]`.
//!
//! A misread line could give a token more than was meant, so anything doubtful is an error. No
//! error quotes the file, since any word of it may be a token.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result, anyhow, bail, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use tidemark_crdt::{RowKey, check_name};
use tidemark_http::Role;

use crate::scope::Scope;

const OPTIONS: [&str; 3] = ["name", "table", "prefix"];
const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];
/// As hexadecimal digits, that is 64 bits.
const MIN_TOKEN_LENGTH: usize = 16;

/// A token's SHA-256.
pub(crate) type TokenHash = [u8; 32];

pub(crate) fn hash(token: &[u8]) -> TokenHash {
    digest(&SHA256, token).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// What a line gives its token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub role: Role,
    pub name: Option<String>,
    pub scope: Scope,
}

/// The tokens of a file's good lines, each with the number of its line.
pub(crate) type Entries = HashMap<TokenHash, (usize, Entry)>;

/// What a file says.
pub(crate) struct Parsed {
    /// A token that is on a bad line is left out, since that line may have been meant to limit it.
    pub entries: Entries,
    /// The first thing that is wrong with the file.
    pub result: Result<()>,
    /// The token of a last line that has no line break, and so may have been cut off.
    pub unterminated: Option<TokenHash>,
    /// The first line whose token is shorter than [`MIN_TOKEN_LENGTH`].
    pub short_token_line: Option<usize>,
}

/// Parses a file. With `allows_short_tokens`, those are only noted.
pub(crate) fn parse(text: &str, allows_short_tokens: bool) -> Parsed {
    let (mut entries, mut doubtful, mut result) = (Entries::new(), Vec::new(), Ok(()));
    let (mut unterminated, mut short_token_line) = (None, None);
    for (line, number) in text.trim_start_matches('\u{feff}').split_inclusive('\n').zip(1..) {
        let all: Vec<_> = line.split_whitespace().collect();
        let (words, comment) =
            all.split_at(all.iter().take_while(|it| !it.starts_with('#')).count());
        if words.is_empty() {
            continue;
        }
        let is_short = words.get(1).is_some_and(|token| token.len() < MIN_TOKEN_LENGTH);
        let parsed = parse_line(words).and_then(|parsed| {
            check_comment(comment)?;
            ensure!(allows_short_tokens || !is_short, "{}", short_token_advice());
            Ok(parsed)
        });
        let parsed = parsed.with_context(|| format!("line {number}"));
        match parsed.and_then(|(token, entry)| add(&mut entries, token, entry, number)) {
            Ok(token) => {
                unterminated = (!line.ends_with('\n')).then_some(token);
                short_token_line = short_token_line.or(is_short.then_some(number));
            }
            Err(error) => {
                doubtful.extend(words.iter().map(|it| hash(it.trim_matches(QUOTES).as_bytes())));
                result = result.and(Err(error));
            }
        }
    }
    if entries.is_empty() {
        result = result.and(Err(anyhow!("it has no tokens; add a line like `admin TOKEN`")));
    }
    entries.retain(|token, _| !doubtful.contains(token));
    let result = result.and_then(|()| check_prefixes(&entries));
    Parsed { entries, result, unterminated, short_token_line }
}

pub(crate) fn short_token_advice() -> String {
    format!(
        "the token has fewer than {MIN_TOKEN_LENGTH} characters, and could be guessed; \
         make one with `openssl rand -hex 16`"
    )
}

fn add(entries: &mut Entries, token: TokenHash, entry: Entry, number: usize) -> Result<TokenHash> {
    match entries.get(&token) {
        Some((first, earlier)) => ensure!(
            *earlier == entry,
            "line {first} and line {number} have the same token; keep one of them"
        ),
        None => drop(entries.insert(token, (number, entry))),
    }
    Ok(token)
}

/// In `name=Acme #12 prefix=acme/`, the comment would take away the limit.
fn check_comment(words: &[&str]) -> Result<()> {
    ensure!(
        !words.iter().any(|word| has_limit(word)),
        "`prefix=` or `table=` comes after a `#`, where it would limit nothing; move it before \
         the `#`, or move the comment to a line of its own"
    );
    Ok(())
}

/// Fails if a prefix without a separator, such as `acme`, covers what looks like another customer's,
/// such as `acme-rival/`.
fn check_prefixes(entries: &Entries) -> Result<()> {
    let mut sorted = Vec::from_iter(entries.values().map(|(line, entry)| (&entry.scope, line)));
    sorted.sort_by_key(|&(scope, line)| (scope.prefix(), line));
    for (at, (scope, line)) in sorted.iter().enumerate().filter(|(_, it)| it.0.lacks_separator()) {
        // The prefixes that begin with this one follow it directly.
        let longer = sorted[at + 1..].iter().map_while(|(other, line)| {
            Some((other, line, other.prefix().strip_prefix(scope.prefix())?))
        });
        for (other, other_line, rest) in longer {
            let is_own_part = rest.is_empty() || rest.starts_with(['/', ':']);
            ensure!(
                is_own_part || scope.intersection(other).is_none(),
                "the prefix on line {line} also covers the one on line {other_line}; end it with \
                 a separator, such as `/`"
            );
        }
    }
    Ok(())
}

fn parse_line(words: &[&str]) -> Result<(TokenHash, Entry)> {
    const FORM: &str = "it must be `read`, `write` or `admin`, a space, and a token";
    let [role, token, options @ ..] = words else { bail!(FORM) };
    let role = role.parse().ok().context(FORM)?;
    ensure!(option(token).is_none(), "the token is missing; it comes right after the role");
    ensure!(!has_limit(token), "the token has an option in it; put a space between the two");
    ensure!(!is_quoted(token), "the token is in quotes; remove them");

    let mut values = [None; OPTIONS.len()];
    for (word, place) in options.iter().zip(3..) {
        let (index, value) = option(word).with_context(|| {
            format!(
                "word {place} must be `name=NAME`, `table=T,U` or `prefix=P`; \
                 start a comment with `#`"
            )
        })?;
        let name = OPTIONS[index];
        ensure!(!value.is_empty(), "`{name}=` is empty; give it a value, or leave it out");
        ensure!(!is_quoted(value), "the value of `{name}=` is in quotes; remove them");
        // A key may have those words, as `db=1/table=orders/` does.
        let checked = if name == "prefix" {
            value.split_once([',', ';']).unwrap_or_default().1
        } else {
            value
        };
        ensure!(
            !has_limit(checked),
            "the value of `{name}=` has another option in it; put a space between the two"
        );
        ensure!(values[index].replace(value).is_none(), "`{name}=` is given twice");
    }
    let [name, tables, prefix] = values;
    let prefix = prefix.unwrap_or_default();
    RowKey::prefix("any", prefix).context("`prefix=`")?;
    let scope = Scope { tables: tables.map(parse_tables).transpose()?, prefix: prefix.into() };
    Ok((hash(token.as_bytes()), Entry { role, name: name.map(String::from), scope }))
}

/// The place in [`OPTIONS`] of the option that `word` sets, and its value.
fn option(word: &str) -> Option<(usize, &str)> {
    let (name, value) = word.split_once('=')?;
    Some((OPTIONS.iter().position(|&it| it == name)?, value))
}

/// Whether `text` has an option that would limit a token, if it were a word of its own.
fn has_limit(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    ["prefix=", "table=", "tables="].iter().any(|option| text.contains(option))
}

fn is_quoted(word: &str) -> bool {
    word.starts_with(QUOTES) || word.ends_with(QUOTES)
}

fn parse_tables(list: &str) -> Result<BTreeSet<String>> {
    let table = |name| check_name("table", name).map(|()| name.to_owned());
    list.split(',').map(table).collect::<Result<_, _>>().context("`table=`")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> (Entries, Result<()>) {
        let Parsed { entries, result, .. } = super::parse(text, true);
        (entries, result)
    }

    #[test]
    fn a_prefix_may_have_an_options_name() {
        let (entries, result) = parse("read secret prefix=db=1/table=orders/\n");
        assert!(result.is_ok() && entries.values().all(|(_, it)| it.scope.is_limited()));
    }

    #[test]
    fn a_short_token_is_refused_unless_it_is_allowed() {
        let text = "read 0123456789abcdef\nread 0123456789abcde\n";
        let [strict, lenient] = [false, true].map(|allows| super::parse(text, allows));
        assert!(
            format!("{:#}", strict.result.unwrap_err()).contains("line 2: the token has fewer")
        );
        assert_eq!(strict.entries.len(), 1);
        assert_eq!((lenient.entries.len(), lenient.short_token_line), (2, Some(2)));
    }

    #[test]
    fn a_prefix_without_a_separator_may_not_cover_another_customers() {
        for (first, second, is_good) in [
            ("prefix=acme", "prefix=acme-rival/", false),
            ("prefix=c1", "prefix=c12 table=t", false),
            ("prefix=acme table=u", "prefix=acme-rival/ table=t", true),
            ("prefix=acme/", "prefix=acme-rival/", true),
            ("prefix=acme/", "prefix=acme/eu", true),
            ("prefix=acme", "prefix=acme/eu/", true),
            ("prefix=acme", "prefix=acme", true),
            ("", "prefix=acme", true),
        ] {
            let (_, result) = parse(&format!("read b {second}\nread a {first}\n"));
            assert_eq!(result.is_ok(), is_good, "{first} and {second}");
        }
    }

    #[test]
    fn comments_and_the_way_of_saving_change_nothing() {
        let clean = parse("write c2Vj#0== name=acme table=a,b prefix=acme#\n").0;
        assert_eq!(clean[&hash(b"c2Vj#0==")].1.scope.prefix, "acme#");
        for text in [
            "write c2Vj#0== name=acme table=a,b prefix=acme#  # not table c",
            "\u{feff}write\tc2Vj#0== prefix=acme# table=b,a,b name=acme \r\n\r\n #read x\r\n",
            &"write c2Vj#0== name=acme table=a,b prefix=acme#\n".repeat(2),
        ] {
            let (entries, result) = parse(text);
            assert!(entries == clean && result.is_ok(), "{text}");
        }
    }

    #[test]
    fn a_bad_line_is_named_but_not_quoted() {
        for (line, cause) in [
            ("secret admin", "must be `read`"),
            ("read", "must be `read`"),
            ("read #secret", "must be `read`"),
            ("read \"secret\"", "in quotes"),
            ("read ‘secret’", "in quotes"),
            ("read table=secret", "token is missing"),
            ("read x secret", "word 3"),
            ("read x name=a tables=secret", "word 4"),
            ("read secret table=", "is empty"),
            ("read secret prefix= #acme", "is empty"),
            ("read secret table=a,", "table name"),
            ("read secret table=*", "table name"),
            ("read secret prefix=\"a b\"", "in quotes"),
            ("read secret prefix=a prefix=b", "twice"),
            ("read secret name=a,table=t,prefix=a/", "another option"),
            ("read secret name=a,Tables=t", "another option"),
            ("read secret prefix=a/;table=t", "another option"),
            ("read secret,prefix=a/", "an option in it"),
            ("read secret name=Acme #12 prefix=acme/", "after a `#`"),
            ("read secret prefix=acme/ #table=t", "after a `#`"),
            ("admin eyes", "line 1 and line 2"),
            ("read eyes table=a", "line 1 and line 2"),
        ] {
            let (entries, result) = parse(&format!("read eyes\n{line}"));
            assert_eq!(entries.len(), usize::from(!line.contains("eyes")), "{line}");
            let error = format!("{:#}", result.unwrap_err());
            assert!(error.contains("line 2") && error.contains(cause), "{line}: {error}");
            assert!(!error.contains("secret") && !error.contains("eyes"), "{error}");
        }
        assert!(parse("# nobody\n").1.is_err());
    }
}
