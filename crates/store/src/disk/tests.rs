//! Tests of the disk alone.
