//! Error answers that are given without asking the bucket.

use http::{Response, header};
use s3s::Body;

pub enum Refusal {
    SlowDown,
    InternalError,
    Conflict,
    Denied,
    ExpiredToken,
    TooLarge,
    Malformed,
}

impl Refusal {
    pub fn response(self) -> Response<Body> {
        let (status, code, message) = match self {
            Self::SlowDown => (503, "SlowDown", "Please reduce your request rate."),
            Self::InternalError => (500, "InternalError", "The store failed. Try again."),
            Self::Conflict => (409, "ConditionalRequestConflict", "Another write got in the way."),
            Self::Denied => (403, "AccessDenied", "Access Denied"),
            Self::ExpiredToken => (400, "ExpiredToken", "The session has ended."),
            Self::TooLarge => (400, "EntityTooLarge", "Upload anything over 1 GiB in parts."),
            Self::Malformed => (400, "IncompleteBody", "The body's chunks are malformed."),
        };
        let xml = format!(
            r#"<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>{message}</Message></Error>"#
        );
        let response = Response::builder().status(status);
        let response = response.header(header::CONTENT_TYPE, "application/xml");
        response.body(xml.into()).expect("the status and header are valid")
    }
}
