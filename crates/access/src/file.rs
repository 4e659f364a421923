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

/// A token's SHA-256.
pub(crate) type TokenHash = [u8; 32];

pub(crate) fn hash(token: &[u8]) -> TokenHash {
    digest(&SHA256, token).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// What a line gives its token.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub role: Role,
    pub name: Option<String>,
    pub scope: Scope,
}

/// The tokens of a file's good lines, each with the number of its line.
pub(crate) type Entries = HashMap<TokenHash, (usize, Entry)>;

/// The file's tokens, and the first thing that is wrong with it. A token that is on a bad line gets
/// nothing, since that line may have been meant to limit it.
pub(crate) fn parse(text: &str) -> (Entries, Result<()>) {
    let (mut entries, mut doubtful, mut result) = (Entries::new(), Vec::new(), Ok(()));
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let words: Vec<_> = line.split_whitespace().take_while(|it| !it.starts_with('#')).collect();
        if !words.is_empty()
            && let Err(error) = add_line(&mut entries, &words, number)
        {
            doubtful.extend(words.iter().map(|word| hash(word.trim_matches(QUOTES).as_bytes())));
            result = result.and(Err(error));
        }
    }
    if entries.is_empty() {
        result = result.and(Err(anyhow!("it has no tokens; add a line like `admin TOKEN`")));
    }
    entries.retain(|token, _| !doubtful.contains(token));
    (entries, result)
}

fn add_line(entries: &mut Entries, words: &[&str], number: usize) -> Result<()> {
    let (token, entry) = parse_line(words).with_context(|| format!("line {number}"))?;
    match entries.get(&token) {
        Some((first, earlier)) => ensure!(
            *earlier == entry,
            "line {first} and line {number} have the same token; keep one of them"
        ),
        None => drop(entries.insert(token, (number, entry))),
    }
    Ok(())
}

fn parse_line(words: &[&str]) -> Result<(TokenHash, Entry)> {
    const FORM: &str = "it must be `read`, `write` or `admin`, a space, and a token";
    let [role, token, options @ ..] = words else { bail!(FORM) };
    let role = role.parse().ok().context(FORM)?;
    ensure!(option(token).is_none(), "the token is missing; it comes right after the role");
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

    #[test]
    fn comments_and_the_way_of_saving_change_nothing() {
        let clean = parse("write c2Vj#0== name=acme table=a,b prefix=acme#\n").0;
        assert_eq!(clean[&hash(b"c2Vj#0==")].1.scope.prefix, "acme#");
        for text in [
            "write c2Vj#0== name=acme table=a,b prefix=acme#  # table=c",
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
