//! One spelling for a value of any depth. This takes no recursion, and time in proportion to the text.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;

use crate::decode::{RESERVED_MEMBER, plain_spelling};
use crate::order::split_value;

/// A value, whose parts are indexes of other nodes.
enum Node {
    Scalar(String),
    Array(Vec<usize>),
    /// Each member's name and value, by its decoded name.
    Object(BTreeMap<ByteBuf, [usize; 2]>),
}

/// The compact `json` with its members in order, and each scalar in its [`plain_spelling`].
pub(crate) fn respell(json: &str) -> Option<String> {
    let (nodes, mut out) = (parse(json)?, String::with_capacity(json.len()));
    // What is still to be written, last first: a node, or else punctuation.
    let mut pending = vec![Ok(0)];
    while let Some(next) = pending.pop() {
        let (open, close, parts) = match next.map(|at: usize| &nodes[at]) {
            Err(mark) => {
                out.push(mark);
                continue;
            }
            Ok(Node::Scalar(text)) => {
                out.push_str(text);
                continue;
            }
            Ok(Node::Array(items)) => {
                ('[', ']', Vec::from_iter(items.iter().flat_map(|&at| [Err(','), Ok(at)])))
            }
            Ok(Node::Object(members)) => {
                let mut members = Vec::from_iter(members.values());
                members.sort_by_key(|[name, _]| is_reserved(&nodes[*name]));
                let parts = |&[name, value]: &[usize; 2]| [Err(','), Ok(name), Err(':'), Ok(value)];
                ('{', '}', Vec::from_iter(members.into_iter().flat_map(parts)))
            }
        };
        out.push(open);
        pending.push(Err(close));
        pending.extend(parts.into_iter().skip(1).rev());
    }
    Some(out)
}

fn is_reserved(name: &Node) -> bool {
    matches!(name, Node::Scalar(text) if RESERVED_MEMBER.strip_suffix(':') == Some(text))
}

/// The nodes of `json`. The first is the whole value.
fn parse(mut json: &str) -> Option<Vec<Node>> {
    let (mut nodes, mut open, mut name) = (Vec::new(), Vec::new(), None);
    while let Some(&first) = json.as_bytes().first() {
        let token;
        (token, json) =
            if b"[]{},:".contains(&first) { json.split_at(1) } else { split_value(json)? };
        let node = match first {
            b',' | b':' => continue,
            b']' | b'}' => {
                open.pop();
                continue;
            }
            b'[' => Node::Array(Vec::new()),
            b'{' => Node::Object(BTreeMap::new()),
            _ => Node::Scalar(plain_spelling(token)?.as_str().into()),
        };
        let at = nodes.len();
        match (open.last().map(|&parent: &usize| &mut nodes[parent]), name.take()) {
            (Some(Node::Array(items)), _) => items.push(at),
            (Some(Node::Object(_)), None) => name = Some((serde_json::from_str(token).ok()?, at)),
            (Some(Node::Object(members)), Some((text, name))) => {
                _ = members.insert(text, [name, at])
            }
            _ => {}
        }
        open.extend((!matches!(node, Node::Scalar(_))).then_some(at));
        nodes.push(node);
    }
    (!nodes.is_empty()).then_some(nodes)
}

#[cfg(test)]
mod tests {
    use crate::are_equal;

    #[test]
    fn the_spelling_of_a_value_does_not_matter_at_any_depth() {
        for depth in [3, 33, 5_000] {
            let nested = |inner| "[{\"a\":".repeat(depth) + inner + &"}]".repeat(depth);
            let written = nested(r#"{"b":["Z\u00fcrich",0.10],"a":1,"a":{}}"#);
            assert!(are_equal(&written, &nested(r#"{"a":{},"b":["Zürich",0.1]}"#)));
            assert!(!are_equal(&written, &nested(r#"{"a":{},"b":[0.1,"Zürich"]}"#)));
            assert!(!are_equal(&written, &nested(r#"{"a":[],"b":["Zürich",0.1]}"#)));
        }
    }
}
