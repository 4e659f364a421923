//! Access control by bearer tokens, each with a role and a scope. `docs/access.md` is its manual.
//!
//! - `scope` is the part of the database that a token may name.
//! - `file` parses the token file.
//! - `tokens` finds a request's [`Grant`], and withdraws grants when the file changes.
//! - `keys` decides which requests share idempotency keys.
//! - `audit` records which token wrote which rows, and `audit_writer` stores that.
//!   `audit_space` keeps one token from filling its disk, and `audit_denials` does so for strangers.
//!
//! The engine knows nothing of this. The API checks a call's rows before it reaches the replica.

mod audit;
mod audit_denials;
mod audit_space;
mod audit_writer;
mod file;
mod keys;
mod scope;
mod tokens;

pub use audit::{AuditLog, AuditedWrite};
pub use scope::Scope;
pub use tokens::{Grant, Tokens};
