//! Values such as `-1e-05`, which `clap` takes for flags because their exponent has a sign.
//!
//! Such a word is given to `clap` with a mark before it, which the parser of values removes. To allow
//! every leading hyphen instead would make a value of a mistyped flag.

use std::ffi::OsString;

use clap::{ArgMatches, Parser};

/// No real argument can have this.
pub const MARK: char = '\0';
/// The arguments whose parser removes the mark.
const VALUES: [&str; 4] = ["value", "equals", "from", "to"];
const COMMANDS: [&str; 2] = ["set", "query"];

/// As [`Parser::try_parse_from`], but a value may be any number.
pub fn parse<T: Parser>(words: &[OsString]) -> Result<T, clap::Error> {
    T::try_parse_from(words).or_else(|error| {
        let matches = T::command().try_get_matches_from(words.iter().map(mark)).ok();
        matches.filter(marks_only_values).map_or(Err(error), |it| T::from_arg_matches(&it))
    })
}

fn mark(word: &OsString) -> OsString {
    let is_number = |it: &&str| serde_json::from_str::<serde::de::IgnoredAny>(it).is_ok();
    let has_two_signs = |it: &&str| it.strip_prefix('-').is_some_and(|it| it.contains(['-', '+']));
    let number = word.to_str().filter(has_two_signs).filter(is_number);
    number.map_or_else(|| word.clone(), |number| format!("{MARK}{number}").into())
}

fn marks_only_values(matches: &ArgMatches) -> bool {
    let Some((_, own)) = matches.subcommand().filter(|(name, _)| COMMANDS.contains(name)) else {
        return false;
    };
    let others = own.ids().map(|id| id.as_str()).filter(|id| !VALUES.contains(id));
    let mut words = others.filter_map(|id| own.try_get_raw(id).ok().flatten()).flatten();
    !words.any(|word| word.to_string_lossy().starts_with(MARK))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cli;

    #[test]
    fn a_number_with_a_signed_exponent_is_a_value_and_nothing_else() {
        for (line, is_valid) in [
            ("set t k f -1e-05 --rank -3", true),
            ("query t i -1.5E+7 -2e-3 --from -1e-9 --all", true),
            ("set t -1e-05 f 1", false),
            ("set t k f --typo", false),
            ("add t k f -1e-05", false),
        ] {
            let words =
                Vec::from_iter(["tidemark"].into_iter().chain(line.split(' ')).map(Into::into));
            assert_eq!(parse::<Cli>(&words).is_ok(), is_valid, "{line}");
        }
    }
}
