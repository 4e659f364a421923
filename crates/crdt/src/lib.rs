//! Rows, operations, version vectors and their join.
